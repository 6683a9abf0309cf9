# A visit was split from its corrected event

- **Found by** reading the code, and reproduced with releases 0.3.0 and 0.2.0. Release 0.1.0 stored no visits.
- **How it showed.** `IN THE SAME VISIT` missed the patient, after the upgrade's steps and after every later refresh.
- **Causes.**
  - A refresh by 0.3.0 took a file of corrections for another data set. If a corrected date lay outside its visit's days, the rest of the visit became `7@2024-01-01`, and the correction and any feed stayed in `7`. Later loads kept that id.
  - A correction never followed its visit to another id. So the upgrade from 0.2.0, which parts visits for the first time, split them too. So did a load that changed the majority, and `--instead-of`.
- **Fix.** A correction belongs to the data set whose row it corrects, as the row's id or its stored original tells (`VisitCorrections`). It dates that data set's visit, and gets its next revision when the visit's id changes. A visit that 0.3.0 parted from no other data set gets its plain id back. Old snapshots keep their rows.
- **Where the data cannot tell.** A correction that has another data set's form of the id may have been split off, or put there on purpose. The first load after the upgrade stops and names it. From then on loads split nothing, so it stays.
- **What a run of 0.3.0 showed.** A second data set had joined the parted id, so the visit kept it, and a feed's event stayed outside. The first load after the upgrade now stops and names such an event. Restoring the plain id would have split the two data sets, depending on which was loaded first.
- **What failed.** The first fix passed over every row past revision 1. It mended no stored split, and hid a visit whose only event was corrected, so another data set's visit of that id joined it.
- **What was rejected.** Only moving the correction to the parted id would leave a feed's events outside. Only restoring the plain id would split off corrections that were made from a later export.
- **A merge split them too.** If one load both moved a correction to another patient, as a FHIR merge does, and changed its visit's id, the correction kept the old id, since it was looked for under its former patient. We had first left that as a limit. Moved corrections now follow once the whole load is compared. If the old id is another data set's under the new patient, the source's rows under the former one tell whether the correction chose it. If there are none, the load stops and names the event.
- **And a merge could join them wrongly.** A review of that fix found it. A correction had chosen another data set's visit, and its own data set merged first, so it landed in its own visit. Such a load now stops. The first stop missed a chosen visit with a parted id.
- **Cost.** At a site with several data sets, a load holds the live corrections that name a visit, charged at about 1 KB each. Not timed.
- **Tests.** `VisitsOfEarlierReleasesTest`, on folders that those releases wrote, five tests of visits in `CorrectedRowsTest`, and `MergedVisitsTest`.
