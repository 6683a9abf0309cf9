# Reading FHIR by its own rules, and finding the files

Of 80 small inputs with known right results, the first release got 2 right. A third of them were FHIR or about which files are read. None was a fault of the engine: the loader took the first code and time that it found
in each resource, and chose files by their endings. We then listed every element of the 14 types that we read from R4's StructureDefinitions, with its modifier flag, and compared the lists with STU3's and R5's.
That comparison is where the elements that refuse other versions come from.

## One empty cluster for each case

Cases cannot share a cluster. A unit, a vocabulary or a numbered patient that one leaves behind changes another's answer, and clearing up with `unload` would test with the feature under test.
Starting 80 clusters of processes would take minutes. Nodes keep no global state, so each case starts its own inside the test's JVM: the first run of all 80 took 17 s, eight at a time.
The first attempt waited for `status`, which takes a node for stopped unless another process locks its pid file, and so never ended. One idle process now holds that lock for all of them.

## Files are known by their content

Endings failed both ways. Spark's parts have none, and a download client's `log.ndjson` has the right one. A list of side files' names would always be one client behind, so a file is FHIR if an object at its top has a
`resourceType`. Searching the text for that word does not do: logs quote OperationOutcomes. Names still decide one thing: a `Condition.ndjson` that holds an error page must stop the load, not be passed over as a side file.

For the other formats we turned the question round. After the tables have been read, any file that is left and has the header of a table with events stops the load. Going by names instead would refuse
`measurement_ext.csv`, which has no events, and miss `cdm_labs.txt`, which has. Only files that cannot be looked into go by name.

A manifest is compared with what the files hold, by type, because clients rename files and servers' URLs are opaque. A file that was downloaded twice would hide a missing one, so equal files count once.

## Passes

Which copy of a resource counts, who a merged patient is, and what a `medicationReference` means all depend on the whole export. So a shallow pass notes every id in a mapped index, a second reads only the files
with patients, drugs and places, and a third converts. Choosing among copies costs a further pass, over the types that have any. What is learnt lies in a scratch file, so the heap grows only with merged patients.

It is slower, and so is all that follows it, since rows are now gathered by patient and carry tags. These are whole loads into one replica, of public Synthea exports repeated under new ids. Old and new ran side by side,
on a machine with other work:

| Input | First release: seconds, and the command's CPU seconds | Now |
| --- | --- | --- |
| FHIR, 1.0 million resources, 1.1 GB | 13, 48 | 35, 91 |
| | 15, 34 | 40, 62 |
| Synthea CSV, 2.1 million rows | 12, 10 | 32, 40 |
| | 11, 7 | 31, 25 |

A profile showed a quarter of the CSV reader's thread in a regular expression that tidied a code system's name for each row, and 5% of the FHIR parsers' time in a shared LRU cache of organizations.
Both are plain maps now. The second row of each pair is after that, with the machine three times as busy, so compare only within a row. A load still takes about 2.7 times as long.
For the CSV, reading is about a third of that; settling patients and saving at the site, which all formats share, are the rest. For FHIR the shallow pass is a further large part.

## Where R4 leaves a choice

- **`provisional` and `unconfirmed` count, `differential` does not.** A provisional diagnosis is the working one, as OMOP's preliminary diagnoses are. The tag `status` can exclude it.
- **`plan` is a proposal unless the patient reported it**, since US Core writes self-prescribed drugs so.
- **`seealso` and `refer` do not merge.** They name the same person, but both records stay valid, and the ids are the network's pseudonyms: dropping one would cut its ties to other sites.
- **Nothing in a resource says which server is the export's own.** Treating every absolute reference as foreign would drop whole exports. [The load asks for evidence](deltas.md).
- **A missing Medication stops the load, and a missing Location does not.** An order without its drug would drop out of cohorts unseen, and many exports have no Locations at all.
- **An observation's `focus` makes it somebody else's only if it is a person.** Cancer staging puts the patient's own tumor there.
- **A death with no date in a source of Patients alone** would fall just after the birth. There the record's `lastUpdated` is the earliest that it can be put.

## The rules in full

Contained resources count, with their container's patient and time unless they have their own. A period with no end is open if the status is `active` or `in-progress`.

**Codes.** Each coding is an event, and so is each active ingredient of a drug. SNOMED CT, LOINC, RxNorm, CVX, NDC, ICD-9, ICD-10, CPT, HCPCS, CDT and ATC get OMOP's prefix, by URI or OID.
Any other system keeps its URI as the prefix. A concept with only a text gives no event.

| A resource that is | Gives |
| --- | --- |
| An allergy | `ALLERGY:` and its code |
| A family history, or an observation whose `focus` is another person | `FAMILY:` |
| `draft`, `intended` or `differential`; a request with the intent `proposal`, `option` or `plan`, unless the patient reported the plan | `PROPOSED:` |
| A `refuted` condition | `RULED_OUT:` |
| `entered-in-error`, `cancelled`, `not-done`, `not-taken`, `declined`, `planned`, `preparation` or `registered`; `doNotPerform`; a refuted allergy; a held dispense; a test not performed or not asked | Nothing |
| Changed by a `modifierExtension` or `implicitRules` | Nothing, as R4 requires |
| Anything else, `provisional` and `stopped` too | The plain code |

**Results.** A quantity, integer or range is the value, with its comparator, and so is a text such as `>60 mL/min`. The unit is the UCUM code, or else as shown.
A coded result is the tag `result`, in SNOMED CT if it has that. A boolean, a ratio or a text of up to 64 characters is `result=SOURCE:Positive` and the like.

**Encounters.** The classes `IMP`, `ACUTE`, `NONAC`, `SS` and `I` are inpatient, `EMER` and `E` emergency, and `AMB`, `O` and `R` outpatient. [`--visits`](../docs/loading.md#visits-and-stays) can name a class or a type's code.
`classHistory` gives the emergency before an admission, and `partOf` joins wards to their stay. A stay in a `Location` of type `ICU`, `CCU`, `PEDICU` or `PEDNICU`, or in a part of one, is `ADT:icu_transfer`.

**Patients.** A subject is a reference, or an identifier that one Patient of the export has. A device, a group, and another server's patient are skipped.
If references name several servers, or one beside relative references, the export's own is `--server URL`, or else the manifest's. With neither, it is the commonest, provided that its references name the export's own pseudonyms or encounters; otherwise the load stops.
`replaced-by` and `replaces` file a merged record's events under the surviving id. `seealso` and `refer` leave both pseudonyms in use.

**Versions.** If one load has a resource twice, the higher `versionId` counts, then the later `lastUpdated`, then a deletion, then the later line. Different copies in two files that nothing orders stop the load.
A resource that needs a Medication or a Patient which no load had stops the load. With `--yes` it is [kept](keeping-fhir-resources.md), and gives its events once that comes.

**Tags.** `table` is the type, or the container's. `type` is the category, or an encounter's class. The others are `status` (a condition's `verificationStatus`), `version`, `result`, `unit`, `interpretation`,
`range_low` and `range_high` (if there is one normal range), `days_supply`, `relation`, and an encounter's `specialty`, `care_site` and `disposition`.
