# Saving a dealt load

**The problem.** A row is retracted by id at site A, while a load removes it there and deals its changed form to site B. Neither site sees both, so the row came back with exit code 0. A marked test showed it on 0.3.0.
The same held for an unchanged row that a new seed dealt elsewhere, which nobody had listed.

## Options

| Option | Outcome |
| --- | --- |
| Stop at A whenever a removed row was corrected meanwhile | Built for 0.3.0, and undone. B had saved by then, and any extract that dropped rows ended half saved beside a steady feed. |
| Hold everywhere, and compare again whenever a site has a new corrected row | Never half saved, but a long load starves beside a steady feed, since each round is another upload. Not built. |
| Refuse all corrections of the source from the first upload on | Simple, but the outage lasts as long as the load. Not built. |
| Hold, seal, ask, adopt | Chosen. |

## The design

1. Every site compares and stages its share. The reply has its stops, and the corrected rows that the share lacks.
2. Every site logs a *seal*. That runs the checks of adoption, and from then on a correction of a row that the load removes gets 503. The reply has the rows that were corrected since the comparison.
3. The command gives each site the other sites' rows. The site looks for their patients and codes in its staged files, which costs no upload.
4. A likeness is a stop, so `--yes` ends a load beside any feed. The very same row is no stop but a refusal, since the next run deals it to the site of its correction.
5. Every site [pledges its share](a-whole-deal.md), and the ledger makes all count together.

A load with no stops is now uploaded once to each site. 0.3.0 uploaded it two to five times.
A second upload is left where held files cannot answer: a site has stopped, a row was retracted under 0.2.0, the sites have saved different loads, or a delta has a corrected row among the kept ones.

A site drops a staged load after five minutes, and four sites are sent to at once. So the first would have lapsed before the last was ready, and the command renews each hold every minute. Each call has a step number, so that a delayed renewal cannot lift a later seal.

## What went wrong

A lone site was sealed too at first. Tests that correct a row just before the adoption then waited for ever for their own 503. They were right that nothing needs it: one site judges and adopts in one entry. It is now sealed only from its second attempt on, which is what ensures the end.

## What is left

- Up to 0.4.0, a killed command or a dead site left only some shares saved. The next load heals that. That load also [pairs a row that was corrected meanwhile](bugs/half-saved-deal.md) with a changed form that is already live at another site.
- A correction that was put off arrives after the load, under an id that is gone. It then counts as any correction from an outdated export does: it is stored, and does not reach the new row. Refusing it was weighed and left: for each id the highest revision counts in any order of arrival, the correction outranks the row if that returns, and a trace of every removed id would double a site whose keys are renumbered monthly.
