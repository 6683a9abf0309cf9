# A FHIR resource counted as saved though a part of it was not

- **Found by** a model comparing the manual with the contract, and another reading the code.
- **How it showed.** A component with only text for its code, or with a `modifierExtension`, gave no event, and the report said nothing.
- **Cause.** Only whole rows had a reason.
- **Fix.** The report names such components, relatives' conditions and locations. They still give no event: a code cannot be made of free text, which may name people, and FHIR forbids using what an unknown modifier changes.
- **Cost.** None.
- **Test.** The case `fhir-unsaved-parts`.
