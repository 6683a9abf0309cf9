# Following a correction through a change of spelling

## The problem

`--systems` and a new release both change how a FHIR code is spelled. A site remembers a corrected event by digests of its code, so each change could part a correction from its event. A model testing 0.6.0 showed three ways: a retracted event came back under a new id, a corrected code kept its URI, and a later file undid an earlier one. Release 0.6.0 had taught one matcher (`CorrectedResource`) the change, and no other.

## Options

| Option | Why not, or why |
| --- | --- |
| Stop every respelling load of a source that has corrections | It ends the kind only until `--yes`. A retracted row that returns a month later is then missed all the same. |
| Store the written code in each `Original` | That is made when the log is applied, so it needs a format, and the corrections that exist would lack it. |
| Send each event with all its former spellings | The command would need every map that the source ever had, which a lost folder lacks. |
| Send the map, and let the site respell typed codes | The site lacks the code's domain, which decides between two vocabularies of ICD-9-CM. And `ICD10CM:E10.9` may have been typed for a vocabulary, and not for a system. |
| **Compare by the code as written, and stop at typed codes** | Chosen. Every stored `Original` already has a digest of `written_code`, or its code is the written one. |

## The design

- `CodesAsWritten.isSameCode` is the one comparison. For the search among new events, it translates a new event into each spelling that its patient's corrections have, digest by digest. `Suspects` gets those as further keys, so what a replica does with a log entry is unchanged.
- One digest cannot be translated: that of a code with its date, where the system has gone from one vocabulary to another. It counts as equal, so such a load stops once too often at worst.
- The order lists the prefixes that the load spells otherwise. `OutdatedCodes` stops at any correction that, after following its row, has such a code and its row does not. The first load after an upgrade lists every mapped URI, which also finds the codes that 0.6.0 left behind.
- A code that a release splits gives each piece the same `written_code`, and its correction stands for all pieces.
- A load's id, which the site keeps, has 16 bits of a digest of the map. A field at the site would be plainer, but needs a change to the log for one stop. The price is that the ids of such a source have 31 random bits in place of 47, and that one changed map in 65,536 passes.

## A wrong guess

The tester's first idea for the corrected code was to stop if it has the prefix that its row has just lost. That misses a row of one system that was corrected to a code of another, a coded result, and a correction whose row has left.

## The model

`ClinicStory` plays partial retractions, changes of vocabulary, returns under new ids and lost folders, against an oracle that needs no load. `RecordsStory` gained restores, and rows that a zone gives one instant. Without the fixes, all 12 stories that were tried (4 seeds each of the clinic, FHIR and MEDS) failed.
