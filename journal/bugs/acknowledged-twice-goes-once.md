# An event that was acknowledged twice went with its first source

- **Found by** a model running suspected losses.
- **How it showed.** Events that a feed and a second source had confirmed were gone after the first source's `--replace` or `unload`.
- **Cause.** A repeat stored nothing, and a row has one source.
- **Fix.** A repeat by another holder stores a small row of that holder's (`Hold`). A change that removes the event stores it again under a holder that is left (`HandOver`), and is sent again if a holder came while it ran.
- **Cost.** One row for each repeat by another holder, so a growing file that is loaded under a new name each time is stored in part again. An event file's ids are now looked up unless the site has no source yet. Speed not measured.
- **Test.** `TwoHoldersTest`.
- **What review found.** A part of a cross-site correction made no holder, nor did a data set that came after a file of its own export. A row that the first source's extract revised lost its holder, and one that it changed at the same revision stopped the `--replace`. The event now stays as that extract has it. Each has its test in `TwoHoldersTest`.
