# What is common turned on the eleventh patient

- **Found by** a model reading all that a `counts` token receives.
- **How it showed.** Unmatched codes, searches, notes and unit errors told exactly whether 11 patients at a site had something. On an older snapshot, or with a site missing, they told whether one had.
- **Cause.** The threshold was a known number, and was applied to the newest totals. The sites then answered for a single event.
- **Fix.** Each code has a secret threshold from 11 to 21 (`Threshold`), fixed by the blurring key. The sites apply it again, on the query's snapshot, to codes and to each unit that the gateway asks about. Codes are ranked for probing with the same noise.
- **Rejected.** Noise below 11 would have kept the checker's rule, but shown text that fewer patients have.
- **Cost.** Codes and units of 11 to 20 patients may be hidden from such a token, and a mix of units among them may go unrefused. Sites read a code's first holders for each blurred query; not measured. They learn the thresholds' secret, but not the key of the counts. The checker now demands that a code be shown from 21 patients, not 11.
- **Test.** `BlurredNotesTest`, whose common groups grew from 11 patients to 21.
