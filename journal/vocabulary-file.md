# The vocabulary is one mapped file in the ledger

OMOP's full vocabulary has about 6 million concepts and 80 million ancestor rows. A snapshot must fix its version, and a gateway may hold nothing that it cannot rebuild.

- **As objects on each gateway's heap** it would take gigabytes, for each version in use. So it is a sorted file with gap-coded lists of descendants, mapped and searched in place.
- **Parent links alone**, followed at query time, would be far smaller. But GiBleed's `concept_ancestor` has 65,690 rows beside only 444 concepts, so extracts cannot be trusted to keep the
  concepts between two others, and OHDSI's own queries read the table as it stands. The rows are kept as given, and a concept that only they mention gets the code `OMOP:id`.
- **The same tables give the same bytes**, in whatever order their rows come. The ledger names a file by its hash, so loading again makes no new version.

Loading and searching have not been timed at the full size.

## At OMOP's size

With 6 million made-up concepts and 66 million links, a search that read the whole file took 0.3 to 2.2 s, decoding every record. It now looks for the words in the bytes first.
That took 0.1 s in one run and 0.9 s in another, on a machine whose load differed as much, so the gain is not well measured.

A mapped file can be damaged under a running gateway, and `UNDER` would have believed it. A verified copy in memory would cost 490 MB for each version held, so each block of 512 bytes
has a checksum instead, taken when the file is opened. The first version copied and checked a whole record to read its code. Every small test passed, and the first search at full size took
48 s: binary searches kept passing the root concepts, whose records hold megabytes of descendants. Records are now read only as far as they are needed, and that search takes 2 to 3 s.
