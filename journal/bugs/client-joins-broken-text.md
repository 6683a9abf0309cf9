# The Java client turned half a surrogate pair into a question mark

- **Found by** a model reading the client's binary `load`. Its test showed that `write` did the same.
- **How it showed.** Two pseudonyms that differed only in such a half were acknowledged as one patient. The site refuses such text, but never saw it.
- **Cause.** Protobuf's encoder and `BodyPublishers.ofString` both replace what has no UTF-8 form.
- **Fix.** `EventStreamWriter` refuses it in any field, and cannot then be finished. The client refuses it in any JSON body.
- **Cost.** One more pass over each text; not measured.
- **Test.** `TextRulesTest`.
