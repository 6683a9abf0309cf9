# Escape did not cancel over a selection, and age labels overlapped

- **Found by** a model testing the workbench in a browser.
- **How it showed.** Escape only dropped the selection. At a phone's width the ages ran into each other.
- **Cause.** The editor had its own binding for Escape, and the labels were wider than their columns.
- **Fix.** The binding is gone, and narrow screens turn the labels upright.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.escapeCancelsWhileTextIsSelected`. Also `onAPhoneTheAgesLabelsDoNotOverlap`.
