# `--instead-of` did not replace the load's own source

**Found by** a model testing the clients and connectors of 0.6.0.

**How it showed.** February's whole extract was loaded with `--instead-of interim`, into the source that had January's. A patient whom February lacked stayed, in OMOP, FHIR and event files alike.

**Cause.** The manual says that the option works like `--replace`. The command sent no mode with it, so the extract was read as a delta. That makes no difference for a new source, which is how the option is mostly used.

**Fix.** The option implies `--replace`, unless `--add` is given.

**Cost.** A script that relied on the old behaviour needs `--add`.

**Test.** `FilesAndDataSetsTest.takingItsPlaceReplacesTheLoadsOwnSourceToo`.
