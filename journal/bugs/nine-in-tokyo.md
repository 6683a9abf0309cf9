# With `--zone Asia/Tokyo`, 09:00 was taken for a date alone

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** An admission at 09:00:00 moved before a test at 07:00.
- **Cause.** A time was a date alone if its instant was its date's midnight in UTC, even when it was written with no offset.
- **Fix.** Midnight in UTC counts only for a text that has an offset.
- **Cost.** None measured.
- **Test.** The case `omop-nine-in-tokyo`.
