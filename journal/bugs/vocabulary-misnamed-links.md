# A misnamed table of links silently narrowed `UNDER`

- **Found by** a model testing the clients and readers, by reading.
- **How it showed.** `ancestors.csv` was ignored, and the vocabulary loaded.
- **Cause.** `vocabulary` had no check for unread files.
- **Fix.** If a table of links is absent and some file has its columns, the command stops.
- **Cost.** None.
- **Test.** `WholeInputTest`.
