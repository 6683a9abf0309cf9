# A `--replace` or `unload` whose reply was lost ran twice

- **Found by** a model testing the clients and loaders.
- **How it showed.** January was loaded with `--replace` and the reply was lost. February was loaded and acknowledged. The first command then retried, and the site held January again. A repeated `unload` left nothing.
- **Cause.** The site rightly refused the repeat with `source_changed`. The client could not tell "another load came first" from "my own copy came first", read the new generation and sent the change again.
- **Fix.** A command gives every copy of its change one random id. The log keeps the verdicts of the last 4,096 changes (`FinishedChanges`), and a repeat gets the first. `source_changed` now means that this change has not counted, and since the generation has moved no copy of it can, so trying again is safe. If a change of the source after that generation has been forgotten, the site says that it does not know.
- **Cost.** The site's log and checkpoint are at format 3, and replicas call each other by `site.v2`. A repeat, or a change that has been overtaken, logs one empty entry. Speed was not measured separately.
- **Test.** `RacingLoadsTest` loses each reply through a proxy and runs the other command in between. `SiteStateTest` has the restart and the forgetting.

Making `source_changed` final would have been shorter, but parts of one table that are loaded side by side with `--add` rely on the retry, and the command would have reported a failure for a change that had counted.

A replica that is behind may see another generation than the client did, so it logs an empty entry and looks again before it refuses.

A raw `DELETE /v1/sources/NAME` with neither `generation` nor `change` still cannot be told from a new one.
