# A load was admitted as if its events had no tags

- **Found by** a model, by reading, after it had measured what OMOP's events take. No process was seen to be killed.
- **Cause.** A load reserved 8.6 bytes an event, and one of OMOP takes about 60. So it could pass the store's share of the machine several times over.
- **Fix.** `BulkWriter` charges each segment that it has written at its real size, and staged loads count the same way.
- **Cost.** Such a load is refused only while its segments are being written, and not when it is first compared.
- **Tests.** `FullMemoryTest.aLoadWhoseTagsWouldNotFitIsRefused` and `LoadMemoryTest.aLoadCountsAtWhatItsTagsMakeIt`.
