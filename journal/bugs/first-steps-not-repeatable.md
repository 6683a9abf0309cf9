# A founding or a restore that met an I/O error could not be repeated

- **Found by** `EveryFileCallTest`, which a model wrote to fail each of a replica's file calls in turn.
- **How it showed.** Any of 31 calls that failed during its first start left a new group of one saying that its data was lost. A restore whose last step failed left the replica full, so the next was refused, and its unpacked files stayed out of reach of any erasure.
- **Cause.** The right to found went before the identity was written, and a log folder with no vote yet was taken for damage. The restore did not undo itself when it could not delete what it had unpacked.
- **Fix.** That right goes between the identity and the first vote, and until then a start discards the empty log. Such a restore undoes itself.
- **Cost.** None known.
- **Test.** `EveryFileCallTest`, in the stories of a first start and of a backup.
