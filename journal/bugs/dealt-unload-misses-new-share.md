# `unload --deal` left a share that was dealt meanwhile

- **Found by** a model testing the fix for whole deals, before the option was released.
- **How it showed.** A dealt load landed while the unload was asking the sites. The unload exited with 0, and complete answers had 35 of 60 patients.
- **Cause.** The command chose its sites from one reading, and held each unload at whatever generation the site had later.
- **Fix.** Once all unloads are held, it asks every site again, and stops if a generation has changed. The pledges catch any later load.
- **Test.** `WholeDealTest.anUnloadLeavesNoShareThatWasDealtMeanwhile`.
- **Cost.** One more request to each site.
