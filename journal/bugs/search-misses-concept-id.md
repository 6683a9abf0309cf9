# `codes OMOP:id` found nothing

- **Found by** a model testing the clients.
- **How it showed.** Queries accept a concept's id, but a search for it had no match.
- **Cause.** The search matched only the text of codes and names.
- **Fix.** The search's other spellings count as exact matches.
- **Cost.** None.
- **Test.** `VocabularyTest`.
