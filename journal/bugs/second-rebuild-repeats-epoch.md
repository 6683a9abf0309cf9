# Two rebuilds took one epoch, and a version got two texts

- **Found by** a model testing the operator's tools.
- **How it showed.** The ledger's machine was lost twice. Sites a and b saw the first rebuild, and only c the second. Both took epoch 1, and `study@10001` was given to two queries.
- **Cause.** A rebuild learns the last epoch from the nodes that are up, and from a file that was lost with the machine.
- **Fix.** After a rebuild, no definition is saved until most sites have reported. Any two majorities share a site, and that site refuses a second ledger of the same epoch.
- **Cost.** A network of two sites needs both before it saves a definition again.
- **Limit.** The two rebuilds still share their epoch until the next, and so the numbers of site versions, vocabularies and audit entries. The second cannot be told from a first. A fix needs a trusted clock, or must hold back every write until most sites are heard. `AcceptedRestoreTest` has the marked test.
- **Test.** `SavedDefinitionsTest`, where it rebuilds.
