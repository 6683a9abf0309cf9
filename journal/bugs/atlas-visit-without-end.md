# ATLAS gave rows for an entry at a visit with no end

- **Found by** a model running studies as a researcher would.
- **How it showed.** Such a visit had a window from its end, and under a limit or beside censoring an exit at it. In Circe's SQL the end is null.
- **Cause.** [The filter](atlas-empty-cells.md) that drops such visits cannot serve where the entry itself must stay.
- **Fix.** As written, a visit with no end is open, which a guard can test. A window from the end of such an index finds nothing, and after the last limit an entry needs an end or a censoring event.
- **Cost.** Definitions that enter at a visit and use its end have more guards, and some one more row of attrition. An outpatient visit that 0.2.0 loaded ends on its first day until it is loaded again.
- **Test.** The case `atlas-first-visit-without-end`.
