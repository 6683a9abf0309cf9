# `layout` put a hospital's replica on another hospital's machine

**Found by** a model testing the operator's tools.

**How it showed.** A hospital listed its one machine three times, to have as many as the other.

**Cause.** Repeats were dropped before the list was divided among the sites.

**Fix.** The list is divided as it was given.

**Cost.** None.

**Test.** Two more rows of `LayoutTest.aSitesReplicasStayOnItsOwnHosts`.
