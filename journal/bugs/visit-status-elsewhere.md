# A visit's status or class was read from one of its two places

- **Found by** a model trying faults from public reports.
- **How it showed.** "Still a patient" as the destination gave a discharge, and an Encounter with HL7's class among its types gave no admission.
- **Cause.** Only the type, and only `class`, were read.
- **Fix.** Both places are read, for visit details too. A type counts only in HL7's own systems, and only if the class says nothing.
- **Cost.** Such an Encounter has two more events. Until they are stored, they fall with a correction of its first, so that a visit retracted under 0.2.0 stays away.
- **Test.** The case `visit-status-elsewhere`.
