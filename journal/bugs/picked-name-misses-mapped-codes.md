# A picked name missed the codes that map to it

- **Found by** a model trying the workbench of 0.6.0.
- **How it showed.** Picking "Gastrointestinal hemorrhage" gave 828 patients, where `UNDER` gave 829. One had only an ICD-10-CM code that maps to it.
- **Cause.** The page wrote `UNDER` only for a concept with descendants, and a search did not say that codes map to one.
- **Fix.** A search's hit has `mapped`, and either count makes the pick an `UNDER`.
- **Cost.** One more look into the vocabulary for each hit that is shown.
- **Test.** The case of gout in `WorkbenchPickingTest`.
