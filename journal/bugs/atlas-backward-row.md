# ATLAS passed over a row that ends before it starts

- **Found by** a model comparing random definitions with Circe on untidy data. With more such rows, that comparison showed the last three ways below.
- **How it showed.** Such a drug prolongs Circe's custom era. With an exit at its end, Circe gives a period if a censoring event follows. Such an observation period is a row of its criterion. Such a row can end before its period, and so miss a window that is open at its start. And attrition counted entries with no exit as lost at the last rule, or endless visits at the entry.
- **Cause.** The language drops an entry whose exit comes before it, and the translation took every end to follow its start.
- **Fix.** The era adds its gap to each row and takes it off the whole, as Circe does. As written, such an entry stays if the earliest of its other exits is a `THE NEXT`. Periods and open windows are translated with these rows in mind. The exit has its own row of attrition, shown only where the count falls, so that tidy data's tables are as before.
- **Not taken.** Refusing the definition: one bad row would have stopped every such study.
- **Cost.** A count with an exit at the end and censoring now works out the periods, and its bounds may be wider while a site is missing. Speed was not measured.
- **Test.** The case `atlas-era-of-backward-row`, and `StudyFormsTest` against the brute force.
