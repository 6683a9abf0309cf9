# One write ended a site for good

**Found by** a model testing storage.

**How it showed.** A pseudonym that ended in the characters 1C 00 1C was committed. Every replica then failed to apply the entry, at each start, and none gave a backup.

**Cause.** There were two rules for trimming. Java's `strip` takes 1C to 1F and no NUL, and the rule for padding did the opposite, so each could uncover more for the other. The event was trimmed again after its check, and the log's reader refused the result. Nothing read an entry before it was proposed.

**Fix.** `Texts.normal` trims all that either rule does, and comes last. An event that is changed is checked again, and a write is read back before it is proposed. A logged write that cannot be read is refused by itself, and the others of its entry count. No replica ever got past such an entry, so that needs no new format.
The same search found that a load with the number of an erased name would throw on every replica. It is now sent again.

**Cost.** The proposer decodes each write once more, which was not timed. A code or unit with a separator *and* a NUL or no-break space at one edge kept them before, so sending that revision again now conflicts.

**Test.** `EncodedEventsTest`; `SiteStateTest.aWriteThatCannotBeReadIsRefusedAndTheOthersOfItsEntryCount` and `aLoadWithTheNumberOfAnErasedNameIsSentAgain`. Three replicas that 0.4.0 had left in the loop were up 6 s after a start of this code, each with all 100 acknowledged events.

**Also.** Adding 1C to 1F to the readers' padding looked simpler. But a data set's ids are derived from its trimmed cells, so stored ids would have changed. Readers therefore still trim as they did, and only the stored text follows the one rule.
