# After the upgrade, `--deal` put unchanged rows at other sites

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** An extract whose care site is `NaN` was refused when dealt again, and `--add` doubled its rows.
- **Cause.** `NaN` now meant no care site, which changed where a visit was dealt, while its rows kept their ids.
- **Fix.** Rows are dealt by the cell as written, as before, in OMOP and Synthea. Only the tag treats it as missing.
- **Cost.** All such visits go to one site, as they did.
- **Test.** `WholeInputTest.aCareSiteThatIsAWordForMissingIsStillDealtAsWritten`.
