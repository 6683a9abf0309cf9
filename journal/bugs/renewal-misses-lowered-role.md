# A renewal does not notice a lowered role

- **Found by** a model using the page as a researcher.
- **How it showed.** Earlier exact counts stay on the screen until a reload.
- **Cause.** The page stores the new token without asking what it may do.
- **State.** Open. Worse bugs came first, and no fix has been tried.
- **Test.** `SignInTest.aRenewalNoticesALoweredRole`. It is marked as expected to fail.
