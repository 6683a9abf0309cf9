# `audit --act members` missed lists of index dates and of recruits

- **Found by** a model testing 0.6.0.
- **How it showed.** A query with `index` alone gave every pseudonym, and the command that the manual gives for such lists showed nothing.
- **Cause.** The filter looked only for the option `members`.
- **Fix.** It stands for `index` and `recruit` too. That is done as the trail is read, so old entries are found as well. A fetch of recruits now also names its site.
- **Cost.** None.
- **Test.** `StudiesTest.theAuditOfMembersHasListsOfIndexDates` and `aRecruitersTokenFetchesOneListAndNothingElse`.
