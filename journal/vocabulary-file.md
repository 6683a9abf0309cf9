# The vocabulary is one mapped file in the ledger

OMOP's full vocabulary has about 6 million concepts and 80 million ancestor rows. A snapshot must fix its version, and a gateway may hold nothing that it cannot rebuild.

- **As objects on each gateway's heap** it would take gigabytes, for each version in use. So it is a sorted file with gap-coded lists of descendants, mapped and searched in place.
- **Parent links alone**, followed at query time, would be far smaller. But GiBleed's `concept_ancestor` has 65,690 rows beside only 444 concepts, so extracts cannot be trusted to keep the
  concepts between two others, and OHDSI's own queries read the table as it stands. The rows are kept as given, and a concept that only they mention gets the code `OMOP:id`.
- **The same tables give the same bytes**, in whatever order their rows come. The ledger names a file by its hash, so loading again makes no new version.

Loading and searching have not been timed at the full size.
