# Deltas that lack what they refer to

The memos and most of the stops below have since given way to [kept rows](kept-rows.md).

A re-sent FHIR encounter lost its transfer to intensive care if the delta had no Location. An undated diagnosis was skipped if its visit had come earlier. A ward became a second admission, and an OMOP stay that had ended since the last
load stayed open beside its new self. Each gave a short or a long cohort, marked complete. The cases are `cli/src/test/cases/delta-*`.

| Option | Outcome |
| --- | --- |
| Refuse every reference to something that the load lacks | Not built. The public Synthea export refers to Locations and has none, and real servers have dangling references |
| Refuse them in any load but a source's first | Not built. Loading the same export twice must change nothing |
| Let the command fetch what it lacks from the site | Not built. A token that may only write could then read |
| The command says what it missed, and the site refuses if the source has such rows outside this load | Chosen |

A whole export that is loaded again holds or replaces all such rows, so it passes. Drugs and locations give no events, so the site keeps a memo of each drug, each location in intensive care and each merge, as it does of a deleted resource.
The test is by patient and table, not by id, since a reference may be an identifier. It can therefore refuse a delta whose reference was always dangling; the remedy is the same, and `--yes` overrides it.

Overlapping stays need no word from the command: the site compares the new ones with those that stay, by the rule that joins them within a load.

A server's base in a reference is taken for the export's own only on evidence: the user's word, the manifest, no other form of reference, or that it names the export's own patients by pseudonyms or within its own encounters.
A plain number alone is no evidence, as with `--ids`.

## What a later load does to an earlier one

A site keeps events, not the rows that they came from, so it cannot read an earlier load again. It already refused a load that needs earlier rows. The converse stayed wrong: a load that changes what stored events should have been.

Keeping the rows would settle all of it, at the cost of a second copy of every data set and of an importer in the site. That was not built. Instead a site stores *memos*, rows that are no events, and a load sends *notices*, which are not stored.

| Situation | Outcome | By |
| --- | --- | --- |
| A Medication, Substance or Location changes and comes alone | Refused, if stored events that the load lacks may have used it | A memo with a digest of its codes |
| A Medication that an export lacked comes later | Refused, unless the load has all else too | A memo of the lack |
| Some of the Encounters that were joined into a stay come again | Refused, unless the admitting one gives a stay that covers the old | A memo for each, with a digest of the admitting one's id |
| An OMOP delta lacks a provider | Refused, if an earlier load gave that provider a specialty | A memo for each provider |
| Events come after a death with no date | The death moves | A notice of each patient's last event |
| A dealt visit or stay spans two loads | Refused, if the visit would lie at two sites or the stays overlap | Notices to the other sites |

The death is moved and not refused, because a late result for one dead patient would otherwise stop a hospital's daily delta. The others cannot be mended at the site: a provider's specialty is part of an event's id, and the codes of a drug decide how many events there are.

An event does not say which Medication it came from, since a tag for that would have as many values as there are orders on some servers. So the site looks for stored drug events with one of the old codes.
That can refuse needlessly where two Medications have one code, and `--yes` then loads it. A provider's changed specialty is not refused: old rows keep the one that held when they were loaded.

### When something goes

The first memos covered rows that come or change, and missed those that go.

| Situation | Outcome | By |
| --- | --- | --- |
| A stay is deleted, voided, reclassed or shortened, and its wards remain | Refused, unless the new stay still holds each ward | A memo for each ward, with its stay and its end |
| A visit, report or birth moves or goes, and a row that took its date remains | Refused | The row's tag `written_date`, and the date that went |
| The events go after which an undated death was put | The death moves back, but not past the date of its record | A scan of those patients' remaining rows |
| The same in a dealt source | Refused, since no site knows the patient's last event | A memo at every site |

The memo of joined visits could not serve for wards. It asks that the new stay cover the old, and an open stay that ends does not, so the commonest delta of all would have been refused.
A ward's memo therefore holds its end. The site now finds a patient's last event from the events themselves, and the notice is sent only when dealing: it had also counted outdated versions, which the site ignores.

### What the input cannot tell

- **A Medication that a first export lacks among others.** Its code is nowhere in the input, and servers do lose them. The order is skipped and reported.
- **Another server's patient with one of the export's own ids, where that is no number.** The same bytes come from a server that writes some of its own references as absolute URLs. A manifest or `--server` settles it.
