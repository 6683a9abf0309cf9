# A renewal does not notice a lowered role

- **Found by** a model using the page as a researcher.
- **How it showed.** Earlier exact counts stay on the screen until a reload.
- **Cause.** The page stores the new token without asking what it may do.
- **Fix.** The page's check every 5 s compares the roles, and starts afresh if they differ. No cost.
- **Test.** `SignInTest.aRenewalNoticesALoweredRole`.
