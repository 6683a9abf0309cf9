# A Parquet file was refused for its zone's name

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** Columns with the zones `EST` or `utc` could not be read.
- **Cause.** Java knows zones only in their own case, and omits three that the zone database has.
- **Fix.** Names are looked up in any case, with `EST`, `MST` and `HST`. Other short names stay refused, since they are ambiguous.
- **Cost.** None measured.
- **Test.** The case `parquet-zone-names`.
