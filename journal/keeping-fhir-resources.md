# Keeping FHIR resources

## The problem

A FHIR resource takes its meaning from others: its Patient's merges and birth, its Medication, its Location, the report that dates it, the other Encounters of its stay. Release 0.3.0 gave the site only events. So each such tie had a memo at the site, a rule, and a stop that asked for the other resources again. Some ties were missed. A sex with no birth date kept the date of an event that was no longer the first, and a delta with `--yes` lost a stay in intensive care for want of a Location.

The loading command now keeps the resources. This entry has what is particular to FHIR.

## One importer

A delta's files are read by the same code as a first load's. The kept resources of the patients whom it touches follow them through the same passes. We considered writing all of them to one scratch file, and importing that. Every refusal and every line of the report would then have needed a way back to the user's file, and patient data would have been written once more.

Three things made a resource's events depend on the export as a whole.

- **Whether it was a delta.** That changed a merged record's birth, and an undated death. Now nothing is read as a delta.
- **Which server is its own.** The source remembers it. If that changes, all patients are read again.
- **Whether it has anything but Patients.** If not, an undated death takes its record's date. The source counts its other resources, and reads all patients again when that count leaves or reaches 0. Deciding this for each patient would be simpler, but would move deaths that earlier releases stored.

Four more depended on [the order of the files](bugs/fhir-depends-on-file-order.md). Each resource also keeps the zone, date order and decimal mark of its own load.

## Whom a delta touches

A resource is kept under the patient that it names, before any merge. So a merge moves no rows.

The plan was to touch every patient when a shared resource changes. But some servers make a new Medication for every order, so every delta would have been a whole load. We then thought of letting reports and Encounters explain only their own patient's resources. That would have taken the date from a child's result in its mother's report.

Instead each resource lists the names that it offers and those that it uses (`Ties`), and `Reach` follows them with one scan of the store for each step. Patients who share a name are read together. A Medication or Location brings its users only if it has changed. This needs no rule for merges, identifiers or contained resources.

A deletion names no patient, and a later version may name another. So `Overlay` first settles each resource against its own patient's, on all threads, and looks elsewhere only for the ids that were not there.

## Which copy counts

The site knew one list of export times for each type. It stopped any older export that changed an unversioned resource. Each kept copy has its own export's time, so the older one is now simply passed over. Three stops remain, since nothing can order them: an older export against a copy that came with no manifest, a resource that a later whole export lacked, and an undated deletion of a resource that was restored once.

Resources that give no event, such as a Claim, are kept as an id and a version. A later version may drop a contained result, and an older one must not bring it back.

## What is kept

A list of the elements that are read would be smallest. It would also have been wrong within the hour: drug lengths and visit reasons began to be read while this was built. So `ElementRule` lists what goes: names, addresses, narrative, attachments and extensions. The price is that a server's non-standard element with a name in it would stay.

Identifiers are compared by their hash, also in a first load. A salt would lie in the same folder, so it would not stop anyone from trying all record numbers. One kind stays as written: an identifier that is all a resource says of its visit or organization, since the event shows it.

Planted names showed that this kept too much. A range's text stayed even where it was prose, and so did any search or identifier under `encounter`, `context` or `partOf`, such as `Encounter?patient.name=…`. That search also became the event's visit key at the site. Now a range's text stays only if it gives the limits, a search for a visit by anything but one identifier is hashed in the event too, and a reference that no event shows is hashed. A keyed hash was weighed again and not built: the key would have to outlive the command, and the only place for it is the folder that it should protect. The threat model says so.

Every example of `fhir-rules.txt` is read twice, from its files and from the kept resources alone, and must give the same events.

## Corrections

An event's id comes from its resource, so a refresh keeps it. The one exception is a discharge, which the stay's first Encounter gives and its last dates. Tables find the former id by settling the old rows again. For FHIR that would need the old merges and Locations too, so `CarriedDischarges` stores the id under the Encounter that dates it.

## How it was tested

`TangledServer` makes resources that name each other by id, by identifier and by search, across patients, before and after the other exists. After each of 12 deltas the events must equal those of one load of the last state. We dropped each of ten kinds of name from `Ties` in turn. Six were caught by the first three seeds, and the last by seed 29, so the test runs 30. Seeds 100 to 460 passed, and 461 found the undated death of two merged records.

## Cost

The aim was a first load at most a fifth slower than release 0.3.0's. **It is missed:** the last runs took 1.3 to 1.4 times as long, and 1.7 to 1.9 times the CPU time. These are first loads of the public Synthea export, repeated under new ids, into one replica. Old and new ran in turn on 32 cores with much other work, so the seconds on the clock vary widely.

| Input | Other work (load average) | 0.3.0: seconds, and the command's CPU seconds | With kept resources |
| --- | --- | --- | --- |
| 0.67 million resources, 715 MB | 37 to 43 | 10, 54 | 26, 106 |
| | | 20, 69 | 22, 105 |
| The same, after the changes below | 34 to 70 | 17, 68 | 31, 108 |
| | | 21, 62 | 28, 97 |
| | | 12, 61 | 23, 106 |
| The same, ten parsing threads | 29 to 38 | 16, 73 | 20, 120 |
| | | 13, 68 | 19, 126 |
| | | 12, 70 | 16, 127 |
| 2 million, 2.1 GB, ten parsing threads | 110 to 166 | 50, 101 | 92, 178 |

The new load also makes a tenth more events, for the visits' reasons. The folder takes 91 bytes a resource.

In the first profile, trimming took 16% of the samples. Staging took 7%, all on the one thread that takes the rows. Keeping took 5%, and ran before settling began. So each element's rule is now looked up once, staging has its own thread, keeping runs beside settling, and ten threads parse. These shorten the path where cores are free. No idle machine was at hand to measure them one by one.

The extra CPU time follows the bytes. In the last run, compressing the piles took 15 seconds, reading them back and keeping them 17, the collector 15 more than before, and parsing with trimming 14 more. Most of a trimmed resource is the names of elements and of code systems. Writing those as numbers is the next thing to try.
