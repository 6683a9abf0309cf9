# One failed `stat` at a start deleted the end of the log

- **Found by** `EveryFileCallTest`, which a model wrote to fail each of a replica's file calls in turn. Reading Ratis's source had missed it.
- **How it showed.** A group of one restarted without its last acknowledged writes, for good. Its witness kept it from leading. On separate processes, one failed `stat` does that to 0.2.0, and this release serves again.
- **Cause.** `LogSegmentPath.matchOpenSegment` deletes an open segment whose `File.length` is 0, as it is on any error. The [second names](ratis-formats-its-folder.md) were dropped as soon as Ratis had started.
- **Fix.** They go only once Ratis is seen to have the log's last entry. Otherwise the start fails, and the next puts them back. A sole member may have elected itself meanwhile, so the repair compares entries and not file names.
- **Also.** One failed look at the vote, or at the folder above it, cost the replica its seat, and so stopped a group with another node down. The vote now has a second name too.
- **Cost.** Each start reads the last segment once more, and makes one more link. Not timed.
- **Test.** `EveryFileCallTest`, at `length < LogSegmentPath`, `exists < RaftStorageMetadataFileImpl` and `listFiles < StorageImplUtils`.
