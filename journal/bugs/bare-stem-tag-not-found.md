# The tag value `OMOP:` was lost in a segment

- **Found by** a model testing the core of a query.
- **How it showed.** `WITH "source=OMOP:"` found an event in the tail, and lost it once the tail became a segment. `NOT IN` gained it.
- **Cause.** The index finds concepts' ids in one pass over the texts with the stem `OMOP:`, and may skip that stretch when it looks for other values. The stem alone lay in the stretch, and is no id.
- **Fix.** The stretch now starts after it. Leading zeros, a sign and 19 digits were tried too, and were right already.
- **Cost.** None. No stored file changes.
- **Test.** `TagIndexTest.aValueThatIsNearlyAnIdIsFoundInASegment`.
