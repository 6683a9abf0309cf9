# A query could wait past its deadline to be parsed

- **Found by** the fault checker (seeds 1206 and 1207).
- **How it showed.** As the ledger came back to some 80 waiting queries, one with a limit of 4 s was refused after 5.2 s, because "the ledger gave no answer in 0 ms".
- **Cause.** Its deadline had passed before it asked the ledger. It had waited for its token, and the only wait after that with no end is the parse, which ranked behind all work under way and could not be cancelled. That is an inference, since nothing recorded where the time went. In the second seed three such queries, sent over 1.1 s, were all refused within 30 ms, as the backlog ended.
- **Fix.** A parse ranks by its request's arrival, and ends at its deadline with `out_of_time`. The gateway's other jobs already had an end.
- **Cost.** None measured. A text with a syntax error may get `out_of_time` if its limit is a few milliseconds.
- **Test.** `ParsingTest`.
