# An event went with the second holder that had revised it

- **Found by** a model testing the clients and loaders, and one testing the core.
- **How it showed.** An event that was written over HTTP came in an extract too, and then at revision 2. `unload` of that source removed it.
- **Cause.** The higher revision took the first holder's row and left it no holder's row, and a lower revision made none.
- **Fix.** Both now make one. A holder's row counts against any revision in an extract, and not against a correction.
- **Cost.** The event stays in the form that the extract gave it.
- **Test.** `TwoHoldersTest.andWhicheverHoldersExtractRevisesIt`.
