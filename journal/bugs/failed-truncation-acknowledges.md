# After a failed truncation a follower acknowledged what it never wrote

- **Found by** a model reading Ratis's source beside ours.
- **How it showed.** A former leader failed once to delete the file with its uncommitted entries. A later write got 200 while it was on one disk of three. If it had been restarted, it silently took no more entries.
- **Cause.** Ratis tells the state machine of failed writes, but not of a failed truncation. It then skips each write below the old end as done, and keeps its old flush index. The leader's repeat found the entries in the cache, and was acknowledged.
- **Fix.** An append with entries that does not end in Ratis's reply ends the run, before the lock that admits the next is released. A failed run acknowledges nothing, and the next reads the log from disk. An append that may truncate gets 5 s, since just after a start Ratis never completes it. The repair drops the empty segment that Ratis may have begun meanwhile.
  Likewise Ratis went on in a term that it had failed to record. No entries are now taken in such a term.
- **Cost.** A follower whose disk stalls for 5 s during a truncation restarts from its checkpoint.
- **Test.** `FollowerTest.itAcknowledgesNothingAfterAFailedTruncation` and `itTakesNoEntriesInATermThatItFailedToRecord`; `PassingErrorTest.aSegmentThatWasStartedAfterAFailedTruncationIsNoDamage`.
- **Wrong guesses.** The first fix waited for an exception, and the tester's case with a restart still failed. The first test had one stale entry, and passed without any fix: Ratis does report the write at the old end.
