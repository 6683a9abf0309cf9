# A burst of large queries ended the gateway

**Found by** a model testing crashes, limits and access.

**How it showed.** 48 queries at once ended a gateway of 1 GB, if each listed 500,000 members or 100,000 codes.

**Cause.** Members were charged only once their query had ended. A query was charged 8 bytes for each byte of its body, 11 MB for those codes, which kept 47 MB and took more while being parsed.

**Fix.** Members are charged range by range as they are found, also by a gateway that merges a part for another. A query with no room for them ends at once, so that it frees what it has. A text is charged 400 bytes a word before it is parsed, and for its tag values before it is planned.

**Cost.** A burst gets `short_of_memory` sooner. A list of 100,000 codes now counts as 91 MB, so one token can run only one at a time on a gateway of 1 GB. Members are copied once more; the time was not measured.

**Test.** `HeldAnswersTest.membersAreChargedWhileTheirQueryStillRuns` and `aQueryIsChargedByItsWordsListsAndTextsBeforeItIsPlanned`.
