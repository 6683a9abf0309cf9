# A correction of an undated death from 0.2.0's export loses `written_date=none`

- **Found by** a tester's reading, and shown on a cluster that 0.2.0 had loaded.
- **How it shows.** A death with no date is exported under 0.2.0, and a later delta moves it. A correction from that export which changes only the patient then loses the tag, so ATLAS takes the exported date for a written one.
- **Cause.** Such an export has no mark, so the site [compares the correction with its own row](atlas-ignores-correction-from-old-export.md), and sees another date.
- **Fix.** A user who means that date sends the same bytes, and the site keeps no earlier dates of a death. So such a correction gets 409, and its sender drops the tag or exports again. A repeat of one that an earlier release took is still harmless.
- **The same elsewhere.** The reload of a row dropped the tag from a correction that 0.2.0 had stored, by the same comparison. The tag now stays, and the correction counts as [unclear](unclear-corrections-were-silent.md).
- **Not taken.** Keeping the tag would silently ignore every true date that is given so, which is the usual reason to correct such a death.
- **Test.** `OldCorrectionsTest`.
