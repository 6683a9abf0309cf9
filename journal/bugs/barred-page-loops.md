# A barred person's page opens its dialog again and again

- **Found by** a model using the page as a researcher.
- **How it showed.** The dialog takes their keystrokes.
- **Cause.** The issuer still renews the token, and each refusal of it opens the dialog.
- **Fix.** A token that a renewal brought, and that the gateway refuses, is treated as any token that has stopped working: the label says so, and no dialog opens. No cost.
- **Test.** `SignInTest.aBarredPersonsPageOpensNoDialog`.
