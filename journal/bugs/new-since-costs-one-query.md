# The manual said that `newSince` costs two queries

- **Found by** a model testing what each role is shown.
- **How it showed.** A `counts` token with four queries a day got four such answers.
- **Cause.** The sentence was ambiguous. The work is that of two queries, but a token pays for the counts that it is shown, five to a query, and `newSince` shows two.
- **Fix.** The manual now says that it takes the time of two. Nobody would gain from a higher charge, so the code is as it was, and there is no test.
