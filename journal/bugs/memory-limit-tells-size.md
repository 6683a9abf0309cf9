# A refusal for lack of memory told an exact size

- **Found by** a model reading the code.
- **How it showed.** By reading. A breakdown's members are charged by the byte. A `counts` token can move the limit to where it likes, by padding its query or by holding its share with another request, so one member could decide between an answer and a refusal.
- **Cause.** The charge had no noise.
- **Fix.** Each attempt of a blurred query is also charged a random amount, exponential with a mean of 256 KiB, once it has been paid for.
- **Rejected.** A uniform amount has an upper edge, at which only a cohort with members is refused. An amount fixed by the query can be found by halving.
- **Cost.** A `counts` token's share of a 1 GiB gateway holds about 500 running or waiting queries. A refusal for one patient with millions of events remains, since the alternative is a wrong count.
- **Test.** `HeldAnswersTest.theLimitOnMemoryTellsABlurredTokenNoExactSize`.
- **An unsteady test.** It demands both an answer and a refusal within 200 tries, and once got no refusal. Its text left far more room than the usual ballast takes: none of 40 further tries was refused. With a longer text, 45 of 100 were. Its demand is the same.
