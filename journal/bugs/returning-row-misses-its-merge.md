# A correction stayed with a merged record if its row had been away

- **Found by** `IdentityModelTest`, seed 2057.
- **How it showed.** One part of an export lacked the row, and the next brought it with its patient's merge.
- **Cause.** The returning row overwrote the remembered patient, so the correction seemed to have chosen its own.
- **Fix.** That patient is kept until the correction has followed.
- **Cost.** None known.
- **Test.** `IdentityFindsTest.aCorrectionFollowsAMergeThatComesWithItsReturningRow`.
