# A barred person's page opens its dialog again and again

- **Found by** a model using the page as a researcher.
- **How it showed.** The dialog takes their keystrokes.
- **Cause.** The issuer still renews the token, and each refusal of it opens the dialog.
- **State.** Open. Worse bugs came first, and no fix has been tried.
- **Test.** `SignInTest.aBarredPersonsPageOpensNoDialog`. It is marked as expected to fail.
