# Checking answers while writes flow

## The problem

One wrong answer must fail a benchmark run, at 9 billion events, with 5,000 writes a second changing the
right answer all the time, and without the check changing the timing.

## Options

These were weighed, and only the last was built.

| Option | Why not |
| --- | --- |
| Export each site at the answer's snapshot, as `verify` does | It reads everything for each answer, and it trusts the storage that it should be checking. |
| Ask for members in the timed query | A heavy query has millions, and sending them would become the figure. |
| Stop the writes to check | It would miss exactly the faults of versioned reads. |
| Ask again on the same snapshot afterwards, and remake histories from the seed | Chosen. It also tests that an old snapshot still gives its answer. |

The choice shaped the generator: a patient, a site's fragment and a live write are each a function of
the seed and a number, and a correction may move an event only to one fixed other patient, so that a
history needs the writes of two patients and no more.

## What an acknowledgment does not say

It says that a write is in every snapshot from some version on, not that it is in none before: a retry
can be acknowledged at a later version. So the checker cannot rebuild a snapshot exactly, and accepts any
choice among the writes of that patient that were in flight during the query. `CheckerTest` shows that
it still rejects a stale answer and one from the future.

## Runs change the data

A second run meets the first one's writes. `synthetic.json` therefore reserves write numbers two seconds
ahead of sending them, and the next run first sends again whatever is not known to be acknowledged. After
a run was killed with SIGKILL amid 1,000 requests a second, the next found 90 of 90 answers right.
