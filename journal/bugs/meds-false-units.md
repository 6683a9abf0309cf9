# MEDS took `N/A` and bins for units

- **Found by** a model testing the readers of files.
- **How it showed.** `LAB//50912//N/A` had the unit `N/A`.
- **Cause.** Only `UNK` meant none.
- **Fix.** These mean none too, while the reading of 0.4.0 stays for its ids. No cost.
- **Test.** `UnitsInCodesTest`.
