# A corrected code kept its old spelling

**Found by** a model testing 0.6.0.

**How it showed.** A code that was corrected by id kept its URI when `--systems` named its vocabulary, so queries missed it. Its `written_code` named the code that had been corrected away.

**Cause.** A corrected field is kept as it was sent, and the site never learned that the system had changed.

**Fix.** The order names the prefixes that change, and the load stops at such a code. `written_code` no longer follows the row where the code is corrected. See [following a spelling](../following-a-spelling.md).

**Cost.** One stop, and the code must be corrected again.

**Test.** `RenamedSystemTest.aCorrectedCodeIsNotLeftInItsOldSpelling`, and `ClinicStory`.
