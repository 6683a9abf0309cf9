# A truncation that stopped half-way was taken for damage

- **Found by** `EveryFileCallTest`, which a model wrote to fail each of a replica's file calls in turn. It had been a lead from reading.
- **How it showed.** A former leader failed to rename a segment that it had shortened. It gave up its seat, and with another node down the group stopped. A crash at that moment does the same.
- **Cause.** A closed segment that is shorter than its name says looks like one that has lost entries.
- **Fix.** Before an append that replaces entries, the replica notes the index in `log/truncating`. The repair accepts a last segment that ends exactly there.
- **Weighed and dropped.** Accepting any last segment that ends between two entries needs no note, but would hide real damage.
- **Cost.** Three more syncs for each truncation.
- **Test.** `EveryFileCallTest`, at `move < SegmentedRaftLogWorker` in the story of a truncation.
