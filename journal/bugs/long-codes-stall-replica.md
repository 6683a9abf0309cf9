# A load of many long codes stalled a replica

- **Found by** the model that was charging a merge's series.
- **How it showed.** A file of 600,000 events, each with its own code and unit of about 250 characters, went to a replica of 512 MB. The load gave up after 92 s, unable to reach it, and 25 s later a query still named the site as missing.
- **Cause.** A segment that is being built was bounded by the number of its series, and each was charged at a flat rate, whatever its texts. A merge had the same bound.
- **Fix.** Series are weighed with their texts, and share with the tags' dictionary its bound of a tenth of the heap (`RowBuffer`). A load is charged for the texts too. The same file is now saved in 13 s, and found.
- **Cost.** Data with very many distinct codes and tags together makes more segments. Not measured.
- **Test.** `HeavyBatchTest.longCodesAndUnitsFillASegmentSooner`.
