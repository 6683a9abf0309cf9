# A `.tar.gz` of resources was passed over

- **Found by** a model testing the clients and readers.
- **How it showed.** The load exited 0 without them.
- **Cause.** Only zip files were opened.
- **Fix.** Tar archives are listed too, plain or gzipped.
- **Cost.** A gzipped one is read to its end. Other compressions still go by their name.
- **Test.** `WholeInputTest`.
