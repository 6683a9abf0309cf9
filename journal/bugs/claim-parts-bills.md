# A doctor's claim parted two bills, and a discharge was taken for a claim

- **Found by** a model testing the readers of files.
- **How it showed.** False readmissions, and a stay that was open for good.
- **Cause.** Only dates told a claim from a final bill.
- **Fix.** "Still a patient" joins the next day's row unless a row with a destination has ended it, and such a row also ends it on its last day. A first fix spared only one-day claims, and missed three shapes. A readmission on the next day is joined if the final bill names no destination.
- **Test.** `RareInputsTest`.
