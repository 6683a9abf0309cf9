# Carrying old corrections over to today's reading

## The problem

A correction replaces a whole event. One that was made under release 0.3 thus froze that release's reading of every field, also those that nobody meant to change. The reload left the row's new events out, so a query for `LOINC:718-7` or `CPT4:45378` missed the patient, with exit code 0. So did one for a value that had been text, or for a span that had had no end.

We made a folder with the released 0.3.0, with corrections from its own export. All five tests of `RereadCorrectionsTest` failed on it. `KeptFolderTest` had not seen the fault, since it required the corrected patients' events to stay exactly as they were.

## Options

| Design | Why not, or why |
| --- | --- |
| Stop at every such correction | Never wrong, but each one would have to be made again by hand. |
| Respell the stored correction's code | Mends `HCPCS:` alone. A MEDS row now gives two codes, and ends, units and values would stay old. |
| Derive the new events from the correction in every load, as rows of the source | They would go with `unload` while the correction stays, and each load would undo a later correction that chose the old form on purpose. |
| **Merge three ways, once** | Chosen. Afterwards the site is as if the same edit had been made in a new export, so no later load needs a rule of its own. |

Only the last was built.

## What was built

- The command already reads such rows by the old rules. It now sends that `EarlierReading` for corrected ids, and only to a site that has the correction: another must not learn of the patient.
- `Edit` takes each field from the correction if it differs from that reading, and else from today's event. Value, bound and the `result` tag are one field, since `95 sec` moved between them.
- `EarlierCorrections` gives the correction its next revision, and stores the row's further events at revision 2 under their own ids. A row whose id ends in `!=` says that this was done, or was answered with `--yes`.
- A FHIR resource has no earlier reading, since the corrected version may be gone. Its old spelling and a drug's old dates follow from today's event. For a value or a range, the load stops.
- A discharge names the open stay that it now ends. If that stay's admission and span were both retracted, the first load with kept rows retracts the discharge by id.

## Two more stops

An independent test with the released 0.3.0 found two loads that ended with exit code 0 and a wrong cohort (`CorrectionsElsewhereTest`).

- **A corrected end row that is only now paired.** The span and the discharge took the row's uncorrected time. Moving them too was the obvious mend, but that time has also decided which start the row ends and which stays are joined, and a dealt load may have the start at another site. So the command says which events end at a corrected row (`EndRows`), and the site stops if they are new to it (`CorrectedEnds`).
- **An event that was moved to another site.** There it is a plain write, often under a new id, which no load can find. The first site has only a retraction. Stopping at every retraction would bury the few that matter, so it stops where the row's stamp is that of a released part. Once compaction has dropped the stamp, any older part counts.

## What went wrong

- An old release's id can be today's too: an open stay has the same ids until a delta closes it. So once a source has kept rows, only a row whose codes differ is carried over, and never a visit.
- The first rule stopped at a retracted stay that is now two stays. Both are rightly left out, so only a new code now stops a load.
- It also stopped at every corrected FHIR drug that has gained an end, though `written_end=none` says that there was none before.
- Merges and stale tags each gave a correction its next revision by themselves, and a third such path would have clashed with them. They now add up to one revision.
