# Many corrections ended each replica that a load reached

**Found by** a model testing 0.6.0. With 600,000 retracted events, a refresh of their data set ran a replica of 512 MB out of heap. So did a file of a million retractions on 256 MB. The command then moved on to the next replica.

**Cause.** Before it read a load, `CorrectionJudge` worked out the keys of every correction of the source, about 2 KB each. A file kept each `Original` until its end. Neither was charged.

**Fix.** The judge keeps a row's place and a hash for each correction. The new events of those patients wait on disk (`Newcomers`), and keys are made at the end, only for the rows that the load lacks. A live correction whose row is unchanged is not kept either. A file's originals go straight to its spool. All that remains is charged, so a load that does not fit gets 413.

**Cost.** A load that lacks corrected rows is charged about 3 KB for each, so 1.5 million do not fit 1,100 MB. It is charged 1 KB for each correction of its source if it is of FHIR. The new events of patients with corrections are written once more.

**Test.** `ManyCorrectionsTest`.
