# Erasing one site's pseudonyms stopped every write and query

**Found by** a model testing the core under faults.

**How it showed.** After a refused load of a million patients, or a week after such an `unload`, other sites' writes and all queries got 503 for 20 to 40 s.

**Cause.** `DirectoryStore.erase` runs in the ledger's one applying thread. It opened an iterator and unpacked a whole page for each ordinal, and then unpacked and packed all of the site's names for each note.

**Fix.** It walks the pages once, in order, and rewrites only those that have one of the ordinals. A site with earlier histories has those searched by name, without unpacking. The resulting state is the same, so old entries replay alike.

**Cost.** None known.

**Test.** `DirectoryTest.anErasureAllocatesAboutWhatItsNamesTake`, which counts bytes and not time.

**Also.** The other commands were read for work that grows with the network. Reports and readings are paged, and tokens and pins are bounded. Three still walk something large, once each: an upgrade walks the corrections, and from 0.1.0 the names too; `retire-site` and `accept-loss` walk the waiting parts.
