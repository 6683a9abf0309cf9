# A retracted row returned after its event file's source was renamed

- **Found by** `IdentityModelTest`, which a model wrote from the manual.
- **How it showed.** The source was unloaded and loaded under another name. When the retracted row then changed, it was stored with exit 0.
- **Cause.** Not traced. The same name stops, and so does `--instead-of`, so the retraction seems to stay with the old name.
- **Fix.** None yet: it is open.
- **Test.** `IdentityFindsTest.aRetractedRowOfARenamedEventFileStopsItsChangedForm`.
