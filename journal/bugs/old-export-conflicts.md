# An export of 0.2.0 conflicts with the reloaded data set

**Still open.**

- **Found by** a model testing the fixes to loading again.
- **How it shows.** After OMOP is loaded again on this release, loading an export that 0.2.0 made is refused as a conflict. Nothing is saved or lost.
- **Cause.** The reload adds tags that do not enter an event's id, and two copies of one revision must agree in their tags.
- **A fix** would have the store's comparison of contents pass over those tags, which replicas must all do alike. It was not tried.
