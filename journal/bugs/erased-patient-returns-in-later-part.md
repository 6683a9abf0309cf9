# An erased patient returned in a later part of a source whose `--ids` changed

- **Found by** a model, by reading.
- **How it showed.** On a running cluster, the load that changed ids lacked the patient. The next one stored them under their new name.
- **Cause.** Only the changing load was checked, and an erased name cannot be listed in advance.
- **Fix.** Every later load of such a source stops at a new patient whose other name is erased.
- **Cost.** One `--yes` if that name was a stranger's at another site.
- **Test.** `WithdrawnMergesTest.anErasedPatientDoesNotReturnInALaterPartUnderOtherIds`.
