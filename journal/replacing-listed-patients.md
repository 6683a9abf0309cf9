# The site's side of kept rows

**The problem.** A site judged each delta against its stored events, with a rule for each way in which one row explains another. That took 27 classes and 16 reasons to stop, and two known issues were still silently wrong. Now the command derives each touched patient afresh, and the site only replaces them.

**The list travels among the events.** The order is JSON of at most 32 MiB, which a list of millions would pass. As events, the names share the stream's dictionary, and the site keeps a bitmap and two sets of hashes. The site refuses an event of an unlisted patient, since that patient's old events would stay beside it. At first the list counted toward the site's room for new patients, though a dealt load lists every site's.

**The user's option stays in the order.** The first sketch had a fourth mode. But the site still needs to know what the user said: `--add` answers the stop for `legacy`, and only `--replace` may stop for a halved table. A restored site gets everything for a mere delta, and must not stop for that. So `KeptRows` has the scope beside the mode.

**The change id is a compare-and-set.** The generation would not do. The client reads it again after any conflict, and an event file under the same name moves it. So the order names the id that the command found, and the site refuses any other but the load's own.

**Tables that were never kept.** After an upgrade, a `--replace` of one table would leave a folder with only that table. A later delta of another would then replace a patient's stored rows of it with the delta's few. The site records such tables, stops that `--replace`, and refuses deltas until it has none.

**Rows that are no events have no patient.** A list cannot sweep them. Holders' rows go by the patient of the event that they hold. Placeholders and traces of old ids stay until the next whole load, and do no harm. Old memos go with any whole load, whatever their table.

**Former ids of FHIR.** An id is a place in a resource, and places are used again. A discharge that has moved to another Encounter keeps its former id for ever, and the first Encounter may later give its own discharge in that very place. Taking the id at its word would let one correction hit both, or the wrong one. So the site finds the correction by code, gives it to one event only, and no longer to one that it has stored since (`MovedJoints`).

The model test then lost the kept folder after such a move, and the whole `--replace` brought the discharge back, since only the folder knew the former id. Storing the move at the site would also have needed a way to deal the new Encounter there. So the site applies the rule of tables: a corrected part of a stay has left, and a new one of that patient and code has come, so the load stops and names both. That also covers an upgrade. The rule was too wide at first: it stopped at a ward that gives its own transfer once a longer one is deleted. A transfer must now have the same date too.

**The cost was not in proportion at first.** On 20,000 patients of generated OMOP (10.4 million rows, about 475 segments), a delta of one patient took two minutes at the site. Small tests had a few sets of tags, and real OMOP has millions. Each of four scans decoded all of them before it asked whose row it was. Scans now test the patient first, and look for holders' rows and originals only among retractions, which lie together. The whole command then took 12 to 17 s, on a machine with a load of 50 or more on 32 cores. One pass over each segment's patient column is left, since rows lie by code. The rest is one look-up by id for each event of the touched patients, which took about 0.5 ms among so many segments.

**What a merge still does at the site.** Only corrections move. One whose resource was deleted follows a merge, and goes back when the load names its record. In a dealt `--replace`, a site that gets none of that record's events does not learn of the undoing.
