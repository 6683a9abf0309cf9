# `query --json` printed an error without `code` and `retry`

- **Found by** a model testing the clients and readers.
- **How it showed.** The option promises the HTTP body, and printed only `error`, `line` and `column`.
- **Cause.** The command built a body of its own.
- **Fix.** `Refusal.body` is the one place that builds it.
- **Cost.** None.
- **Test.** `CommandsTest.anErrorInJsonIsTheHttpBody`.
