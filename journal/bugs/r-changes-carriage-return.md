# R turned a carriage return in a pseudonym into a line feed

- **Found by** a model testing the clients.
- **How it showed.** The frame of `cohort` named a patient who does not exist, or one patient twice.
- **Cause.** R's reader of CSV changes line ends inside quotes too.
- **Fix.** The package percent-encodes them for the reader, and decodes the cells.
- **Cost.** The table is held as text while it is read; not measured.
- **Test.** `PackagesTest`, whose odd pseudonyms now have line ends, in Python too.
