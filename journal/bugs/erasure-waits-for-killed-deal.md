# After a killed dealt load, an erasure waited five minutes

- **Found by** a model testing dealt loads.
- **How it showed.** `withdraw --erase` waited until the sites had dropped the killed command's shares.
- **Cause.** An erasure waits for every staged load, and a share lasts five minutes without a renewal.
- **Fix.** While an erasure waits, a share lasts 50 s, unless a replica is working on a load. The command renews every 15 s, and not every 60.
- **Cost.** Four times as many renewals. A command that stalls for 50 s beside an erasure sends its share again.
- **Test.** `HeldLoadsTest.anErasureDoesNotWaitOutTheShareOfAKilledCommand`.
