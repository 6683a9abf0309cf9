# A MEDS admission took another stay's discharge

- **Found by** a model trying faults from public reports.
- **How it showed.** With one admission inside another, the outer stay had no end and the inner one was a readmission.
- **Cause.** The reader gave the next discharge row to whichever admission came last, and never compared `hadm_id`.
- **Fix.** `StayRows` pairs them once all of the patient's rows are known: by id, and by time where either has none. Rows need no longer be in order or in one shard.
- **Cost.** The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md).
- **Test.** The case `meds-stays`.
