# Where a restart's seconds go

A restart under writes took four times as long as an idle one. Building the id locators on every core before the replay narrowed that only by making idle starts slower.

`experiments/cost-of-a-write/restarts.py` kills a lone replica of 100 million rows, with its files cached, and times it from the process's start while a client keeps trying to write.
It had 10 cores of a shared machine. Readiness and the first acknowledgment were within 0.5 s of each other in every run, so one figure stands for both. The builds ran in turn, but for the fourth row and 420f50c's runs under writes.

| Seconds to the first acknowledgment | Idle | 100,000 events in the log |
| --- | --- | --- |
| 420f50c, on its own data | 3.5, 3.7, 3.8; an earlier series 5.1, 5.3, 9.5 | 8.5, 8.9, 14.2, with an uncounted rest of earlier writes |
| 0cb639d: locators before the replay | 10.8, 11.4, 12.1 | 14.1, 15.1, 15.8 |
| Locators in the background, on half of the cores | 5.6, 5.9, 6.7 | 10.5, 10.7, 13.2 |
| **Chosen:** that, with the probing loop in a method for each batch | 5.1, 5.4, 6.6 | 8.3, 8.8, 8.9 |
| Not adopted: the third row with `-XX:CICompilerCount=6` | 3.4, 3.7, 3.7 | 8.9, 9.3, 10.2 |

420f50c wrote a checkpoint when we first filled its log for this series, so three runs meant to be under writes replayed little, and are listed as idle. One run after 600,000 events took 22.9 s, on cores that other work shared.
80d3ab3 was not measured. Today's log holds at most about 4 MiB past its checkpoint, where 420f50c's held 32.

## The breakdown

From sampled profiles, with a short log. "Compiled" is the least that any profile showed for the step.

| Step on 0cb639d | Seconds | Core-seconds | Compiled |
| --- | --- | --- | --- |
| The JVM and the node start | 0.4 | | |
| The checkpoint's checksums, and the log's repair | 1.7 | 7 | 1.3 |
| Segments are opened and repacked | 3.5 | 19 | 7.5 |
| Locators | 2.3 to 6.4 | 11 to 29 | 6.2 |
| Ratis starts, and the log is replayed | 1 to 1.5 | 1 | |

**Most of it is code that waits for the compiler.** With fewer than 12 cores a node has one optimizing compiler thread, and it first serves methods that already have plain code. Loops that the start-up cache's profiles send straight to it
stay in the interpreter: the compilation log showed `FlatColumn.of` and XXH3's loop waiting 3 to 5 s. Ten threads there also share the same counters, so freeing cores did not help.
`KeyLocator.tryAdd`, a loop called for each key, was interpreted and entered its compiled loop anew on each call, for 13 core-seconds in one profile. It now has no loop.

| Also tried, once or twice each, where a plain start took 10 to 11 s | Seconds |
| --- | --- |
| Blocking compilation of the start's hot methods | 8.8, 11.3. Their callees are then the slow ones. |
| `-XX:-AOTReplayTraining` | 9.7 |
| Never optimizing the JDK's XML, locale and class-file code, which filled two seconds of the queue | 10.1, 11.1 |

## What is left

**More compiler threads are the next step.** They took 2.3 s off an idle start, which brought it level with 420f50c's best. They also change how queries warm up on a crowded machine, and the full-size figures do not cover that.
Until the locators are there, each replayed event reads a page of every large segment. Both costs grow with the site, and no site larger than this was measured.
