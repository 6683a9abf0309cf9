# A test that was not performed still gave an event

- **Found by** a model testing the readers of files.
- **How it showed.** `not-performed` was missed in `valueQuantity._value`, in `_effectiveDateTime`, and as the value's own coding.
- **Cause.** The earlier fix looked only at the first of five elements.
- **Fix.** It looks at all of them, and at these three. No cost.
- **Test.** "A test was not performed…" in `fhir-rules.txt`.
