# An erasure took away what four guards on corrections go by

- **Found by** a model that recorded and judged corrections beside erasures on 0.6.0. Each case gave a complete answer with a wrong or missing member, and passed when the patient was only hidden.
- **Cause.** A correction that names an erased patient becomes a bare retraction, and the erased patient's rows leave no trace.

| How it showed | Fix |
| --- | --- |
| A result had moved from one patient to another, and the first was erased. A correction from an older export then deleted the second one's result. | The receiving replica judges such a correction before it is blanked (`ErasedCorrections`). That costs its request one empty log entry. |
| A result was corrected to a patient who was then erased. A change of `--ids` brought it back under its first patient. | The name under the other `--ids` counts as the same patient. |
| A correction came after its patient's erasure, and kept the resource from the patient to whom the server later moved it. | The site cannot know whose the event was, so the load stops. Dropping the correction lost: if it had merely come before its row, the misfiled event would count. |
| A dealt load did not stop for a row that was corrected to an erased patient, and stored it again at another site. | It stops unless the row's own patient is erased too. To know that, it hashes the site's names once, if there is such a correction. |

- **Still open.** If the *second* patient of the first case is erased, the old correction stores their result under the first. The id is unknown by then, and any revision of an unknown id passes. Refusing all unknown derived ids after any erasure would refuse every export with corrections that is loaded at such a site. Keeping the purged ids would keep a hash of the erased rows. A short keyed filter of those ids is the fix left to try.
- **Tests.** `ErasedCorrectionsTest`, in which the open case is marked.
