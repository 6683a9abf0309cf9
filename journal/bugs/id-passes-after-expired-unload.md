# A FHIR id passes on once an unload has expired

- **Found by** the model that mended its neighbours, by reading.
- **How it shows.** A death gets the id that the birth had, so a correction from an export of over a week before hits it.
- **Cause.** The unloaded rows are all that remembers their ids.
- **Fix.** An unload leaves an `UnloadedId` for each derived id. After the erasure no FHIR event gets such an id, and a correction of one that is not stored gets 409.
- **Cost.** Up to a million rows stay for each source, and their hashes can confirm a guessed row or resource id. Not timed.
- **What is left.** With more ids, no room, or during an upgrade, none stay and the reload only stops once. Earlier releases' unloads left nothing.
- **Not taken.** Refusing by an id's shape would refuse feeds and moved events.
- **Test.** `CorrectionsHoldTest.anIdDoesNotPassOnOnceAnUnloadHasExpired`.
