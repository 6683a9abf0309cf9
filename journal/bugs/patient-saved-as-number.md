# An event file took `7.0` for a patient of its own

- **Found by** a model testing the readers of files.
- **How it showed.** A file from pandas or R split patient 7 or 100000 in two, with exit 0.
- **Cause.** Data sets read such ids as numbers, but event files refused only those that had been rounded.
- **Fix.** An event file refuses them too, and `export` marks a pseudonym that really is so with a space.
- **Not taken.** Reading them as data sets do. A feed may have stored `7.0`, and a reload would double such rows under other derived ids.
- **Cost.** An older export with such a pseudonym needs that space.
- **Test.** The case `patient-saved-as-number`.
