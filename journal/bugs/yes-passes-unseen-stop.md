# `--yes` overrode stops that nobody had seen

- **Found by** a model reviewing the loading code, and reproduced on 0.3.0.
- **How it showed.** A FHIR delta lacked a Medication and a Location. The stop named only the Medication. With the advised `--yes`, a stored transfer to intensive care vanished, with exit code 0.
- **Cause.** Twenty-five places tested `--yes` and skipped their check. Without it, the first stop hid the rest, and one in the command hid all of the site's.
- **Fix.** A check notes its stop and carries on as if the user had agreed (`Stops`). The command's own stops travel in the order. At the end the load is refused with all of them, or they are printed as overridden before any site saves (`StopList`).
- **The same mistake elsewhere.** With `--yes`, the log passed a changed row whose correction had come while the load ran. That is now a stop too. In a dealt load, a site that stopped did not report its corrected rows, so the other sites' pairs stayed unseen.
- **Rejected.** A token from the first run that `--yes` must quote. A nightly job could not give it, and the data may change between the runs.
- **Test.** The case `every-stop-is-shown`, and `CorrectedWhileDealtTest.yesOverridesThatAndShowsIt`.
