# An erased patient's resource returned under a deleted record

- **Found by** a model testing withdrawals.
- **How it showed.** An export lacked an erased survivor and its old record, and had a resource that named the latter. The load exited 0.
- **Cause.** The kept rows lost the merge with the two Patients. The site knew it, and checked only new ones.
- **Fix.** The site stops such a load, and names the record to erase.
- **Cost.** That stop, until the record is erased or parted.
- **Test.** `WithdrawnMergesTest.anErasedPatientsResourceDoesNotReturnUnderADeletedRecord`.
