# Python and R waited twice, and took a cut reply for a whole one

- **Found by** a model testing the clients under faults.
- **How it showed.** With `wait=20` and the first gateway killed after 15 s, the call ended after 35 s; with it paused, after 80 s. A reply that was cut within its head raised `BadZipFile`, and no other gateway was asked.
- **Cause.** Each gateway got the same `waitMs`, for the whole wait, and every round began at the first gateway. A head with no end reads as an empty 200.
- **Fix.** Each request waits for what is left, and at most 30 s, as the Java client's do. A gateway that failed is asked last for the rest of the call. An empty reply is no answer.
- **Cost.** A long wait makes an audit entry every 30 s. A silent gateway is left 10 s after its limit, where it was 30 s; the packages do not probe it meanwhile, as the command does.
- **Test.** `PackagesTest.theyTryAgainAfterAnOverloadAndNotAfterALoss`.
