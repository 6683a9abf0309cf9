# LZ4 Parquet from Spark loaded other values than it held

**Found by** a model that checked Halvern against its libraries and formats.

**How it showed.** 200 conditions were stored under a concept id of 19 digits, with exit 0. A file with a large dictionary was called damaged.

**Cause.** Hardwood 1.1.0 copies a block in Hadoop's framing as it is if its two sizes are equal, and expects one chunk in each block.

**Fix.** `ParquetCodecs` opens every file whose values are read, MEDS's metadata too, and refuses the codec `LZ4` by name. `LZ4_RAW` is still read.

**What else was weighed.** The library has mended both, but 1.1.0 is its newest release, and its public interface takes no decompressor. The other fixes in its notes for 1.2 concern filters, variants, remote files and writing, or end in an error. A chunk over 2 GB that gives no rows is caught by our count of rows; that was read, and not run.

**Cost.** Such files must be written again with another codec.

**Test.** `ParquetRowsTest.hadoopsLz4IsRefusedByName`. The case `parquet-lz4` has `LZ4_RAW`, which pyarrow also calls LZ4.
