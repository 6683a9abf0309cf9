# A concept that the vocabulary lacks matched once descendants were asked for

- **Found by** a model running studies as a researcher would.
- **How it showed.** On GiBleed a set gave 2,694 people where Circe gives none.
- **Cause.** `UNDER` includes the concept itself.
- **Fix.** An unlisted concept is taken out of its own `UNDER`.
- **Cost.** None.
- **Test.** The case `atlas-concept-ids`.
