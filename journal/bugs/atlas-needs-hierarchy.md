# An ATLAS definition with no descendants was refused for lack of a hierarchy

- **Found by** a model running studies as a researcher would.
- **How it showed.** "UNDER needs a vocabulary with a hierarchy", of a definition that has no `UNDER`.
- **Cause.** The concepts' codes were fetched by the call that checks for links.
- **Fix.** Only the translated query's `UNDER` needs them.
- **Cost.** None.
- **Test.** The case `atlas-distinct-concepts`, whose vocabulary links no two concepts.
