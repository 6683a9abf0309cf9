# A refused undo had already shown 100,000 patients

- **Found by** a model testing the stated limits.
- **How it showed.** `withdraw --undo` of 100,001 patients, the last of them erased, said "nothing was changed". The first 100,000 were back in answers.
- **Cause.** The command sends a long list in several requests, and printed the last one's refusal as that of all.
- **Fix.** A long undo first reads who is erased, and refuses before it sends anything. Any failure after the first request says how many patients are done, also for hiding and erasing.
- **Cost.** An undo of over 100,000 patients needs a gateway.
- **Test.** `WithdrawalBatchesTest`.
