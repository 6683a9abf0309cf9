# Losing the loading folder dropped `--visits`

- **Found by** a model testing the loaders.
- **How it showed.** The whole extract was loaded again with `--replace`, as advised, and all admissions went.
- **Cause.** Only the folder had the kinds of visits, and nothing said that there had been any.
- **Fix.** A load's change id, which each site stores, now tells whether the source had none (`ChangeIds`). A load that replaces a source with kinds, and neither has nor is given them, stops. So does `--instead-of`, which never inherited them.
- **Cost.** Such an id has 47 random bits. A source whose last load was by 0.4.0 stops once if its folder is lost, even if it had no kinds.
- **What was weighed.** A digest in the site's state needs a new log format and a new order, and would not work until a group has switched. The site cannot give the file back either way, so one bit is enough.
- **Test.** `KeptRowsTest.withoutTheFolderTheKindsOfVisitsMustBeGivenAgain`.
