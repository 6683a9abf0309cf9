# A veto stopped no export or backup that had arrived

- **Found by** a model testing 0.6.0.
- **How it showed.** After `tokens: {}`, five exports and a backup sent 318 MB. One of them had not sent a byte before.
- **Cause.** The hospital's token was checked only on arrival.
- **Fix.** [The veto stays with its request](../what-leaves-a-hospital.md).
- **Cost.** One look at a set for each read of a body.
- **Test.** `VetoUnderWayTest`, and `HeldLoadsTest.oneThatIsVetoedAfterItsLastByteIsDropped`.
- **What the first fix missed.** A tester found that a write which waited for a leader was saved 5.7 s after the veto. `VetoedWritesTest` shows that.
