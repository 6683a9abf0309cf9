# During an outage the closed token dialog opened again

- **Found by** a model testing the workbench in a browser.
- **How it showed.** It took the rest of the typing into its password field.
- **Cause.** Every retry of the token called for the dialog.
- **Fix.** A retry only updates a dialog that is open.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.aClosedTokenDialogStaysClosedDuringAnOutage`.
