# A mended row would have been doubled, and its correction undone

- **Found by** the plan for these fixes, before any of them was made.
- **How it showed.** It would have: an id is a hash of the event's content, so each fix of a reader gives its rows new ids. With `--add` the old events would stay beside the new, and under `--replace` a retracted row would come back.
- **Cause.** A load knew a row only by its present id and by that of 0.1.0.
- **Fix.** Each changed rule is written `Mended.or(now, before)`. Where the two differ, the row is converted again by the old rules, and the patient's rows are settled both ways, since stays and borrowed dates depend on other rows. `PreviousIds` adds each old id to its new event's former ids, and sends the site the old ids that are no more, which it drops in every mode. An event that is new to its row takes the ids that the row lost. A FHIR resource's ids do not depend on its content; only [one that gains events](visit-status-elsewhere.md) needs care.
- **Cost.** A patient with such a row is settled twice, as is every MEDS patient with an admission; not measured. The old ids are right only if the path and options are those of the earlier load. The command and the site must be of one release.
- **Test.** The case `ids-of-0-2`, whose ids are from the released program. With that program too: it loaded the inputs of the other cases of this kind (107 events, 35 of whose ids changed) at six sites, and retracted all at three. After a plain load, `--add` and `--replace` by this code, three equalled a first load and three were empty. That was not tried under `--deal`.
- **What failed.** At first a plain load kept the old reading of a midnight whose id had not changed, since the site took any such difference for a moved date.
