# With a `write` token, `--replace` removed admissions

- **Found by** a model testing the clients and loaders.
- **How it showed.** A refresh of an unchanged extract with the hospital's own token turned a stay into `ADT:other_visit`, with exit code 0.
- **Cause.** Reading the vocabulary needed the role `counts`, and any refusal was taken for an empty vocabulary.
- **Fix.** `write` tokens may fetch the vocabulary, and `GET /v1/vocabularies` names its version without a code search. If a load needs it and cannot get it, nothing is saved.
- **Cost.** A data set with no `concept_ancestor` and an unusual visit concept no longer loads while all gateways are down.
- **Test.** `RolesTest` and `NetworkVocabularyTest`.
