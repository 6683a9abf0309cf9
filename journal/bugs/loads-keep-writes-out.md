# Large loads kept large writes out

- **Found by** a model testing the loads' shares of the heap, which saw writes of 50,000 events get 503 for two minutes.
- **How it showed.** Eight files, each of the same 900,000 patients and 150,000 codes, were loaded at once at a replica of 512 MB. Of 53 tries of a plain write of 50,000 events meanwhile, 6 were saved, and the longest wait was 26 s.
- **Cause.** Loads could together hold all that large work may have. When one ended, a waiting load took its room within 0.1 s, long before a refused write came again. Large plans draw on the same room.
- **Fix.** Loads leave a quarter (`LoadShares`). If a request was refused in the 5 s before the largest load ends, the others wait 5 s before they take its room. In the same case all 17 plain writes were saved at their first try. Writes with 16 tags an event need more than the quarter, and waited at most 17 s, for one load each.
- **Also mended.** While a heavy write's tail awaited its flush, a load's most was half of nothing, so it took its turn uncharged and stayed so.
- **Rejected.** Keeping back all that the heaviest write needs would have let only one large load run on any small heap. Charging such a write less than it takes would risk the replica.
- **Cost.** The loads beside the largest have a quarter, where they had half, so on a small heap more of them run in turn. The eight took 93 s beside plain writes, against 98 s before, and 144 s beside the tagged ones: one run each, on a busy machine. A heavy write on a small heap still waits for as long as the largest load takes.
- **Test.** `LoadSharesTest`.
