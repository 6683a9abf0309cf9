# Erasing a patient named "10" never ended

**Seen.** `withdraw --erase` of 1,000 OMOP patients was still unconfirmed at all five sites after 45 minutes. Counts were right, and an export lacked the patients.

**Cause.** A blanked name is a space and its range in two hexadecimal digits. The leader asked the list whether any erased name was left, and the list trims what it is asked. So the blank of range 0x10 passed for the erased patient `10`, and the leader erased it again for ever. The pseudonyms that tests erased were longer.

**Wrong guess.** The restore, the retired site and the rebuilt ledger that came before it played no part. The hint was an idle site's log, which had reached 21,000 entries.

**Fix.** `PatientEraser` passes over blanked names. `ErasedNumbersTest` erases the patients 1 to 99.
