# NaN was a visit that all of a patient's rows shared

- **Found by** a model testing input formats.
- **How it showed.** With NaN for the gaps of `visit_occurrence_id`, a diagnosis of 2015 and a test of 2024 were `IN THE SAME VISIT`.
- **Cause.** Only patients and numbers knew NaN for no value.
- **Fix.** Visits, care sites, providers and organizations are read by `Row.reference`, which knows the same words as a patient's id. NaN is no value in any text either: it was a unit, a result, a source code, and an `invalid_reason` that dropped a vocabulary's links.
- **Cost.** The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md).
- **Test.** The case `nan-is-no-value`.
