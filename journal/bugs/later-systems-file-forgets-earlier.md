# After a lost folder, a later `--systems` file dropped the earlier ones

**Found by** a model testing 0.6.0.

**How it showed.** The stop asked for the file, the last one was given, and the first file's codes got their URI back. `--instead-of` did the same with no lost folder.

**Cause.** The site knew only that there had been a file.

**Fix.** A load's id holds a digest of the whole map, and a load that takes a source's place stops unless it has the same map, or every system that the folder knows. `--visits` needs no such rule, since a whole extract with that file replaces the kinds anyway.

**Cost.** A source that 0.6.0 last loaded has no digest, so it stops once if its folder is lost.

**Test.** `RenamedSystemTest.aLaterFileDoesNotStandForAllThatTheSourceWasTold`, and `ClinicStory`.
