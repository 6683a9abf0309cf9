# A damaged gzip file was saved in part

- **Found by** a model reviewing the code.
- **How it showed.** A file of two gzip members, with a flipped bit or a cut in the second header, or with plain rows appended, saved 100 of its 200 rows and exited 0. Under `--replace` the rest would have been retracted.
- **Cause.** The JDK's `GZIPInputStream` takes any fault in a later member's header for the end of the file.
- **Fix.** `StrictGzip` reads with Commons Compress, which allows only another member or the end after a trailer. Zeros there are refused too, since a crash leaves them in place of data. A gzip file whose beginning is damaged now stops a data set's load whatever its name, since nothing shows what it holds. The other readers were checked: Parquet compares its rows with the footer's count, text refuses a short row or an open quote, FHIR a cut resource, and the packed vocabulary has its own checksum. A Delta log with a gap was replayed as if whole, and is now refused.
- **Cost.** One more library. Speed not measured. Plain text that is cut exactly between two rows still cannot be told from a whole file.
- **Test.** `WholeInputTest`.
