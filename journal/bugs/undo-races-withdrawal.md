# An undo cancelled a merged record's withdrawal that ran beside it

- **Found by** a model testing the fixes of withdrawals.
- **How it showed.** One admin withdrew a merged-away record while another undid the survivor's withdrawal. Both got 200, and the person was listed, which neither order allows.
- **Cause.** The undo chose its linked records before it took its ballot, and that ballot beat the withdrawal's.
- **Fix.** The one that takes effect second gets 409. An undo checks that its linked records still have no withdrawal of their own, and a withdrawal checks its turn again, as an erasure does.
- **Test.** `UndoBesideWithdrawalTest`.
- **Changed test.** `WithdrawnPatientsTest.aRecordsOwnWithdrawalOutlastsALaterActThatWasCarriedToItFirst` let such an undo succeed. It now demands the refusal, and still that the record stays hidden.
