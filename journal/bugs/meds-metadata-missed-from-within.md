# MEDS's codes depended on how the path was typed

- **Found by** a model testing input formats.
- **How it showed.** `load train` from within `data` lost every `parent_codes`.
- **Cause.** The metadata was looked for beside a `data` in the path as typed.
- **Fix.** It is also looked for along the real path.
- **Cost.** The ids of such rows change; see [the ids of 0.2.0](ids-of-0-2.md). Corrections made after such a load are kept only if the path is typed the same way again.
- **Test.** `MedsImportTest`.
