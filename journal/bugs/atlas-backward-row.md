# ATLAS passes over a row that ends before it starts (open)

- **Found by** a model comparing about 550 random definitions with Circe on untidy data.
- **How it shows.** A drug with a negative supply prolongs Circe's custom era and not Halvern's. With an exit at such a row's end, Circe also gives a period if a censoring event follows.
- **Cause.** The language drops an entry whose exit comes before it, and an era is made of such entries.
- **Fix.** None was tried. A probe for such rows could refuse the definition by name, as for [distinct concepts](atlas-counts-codes.md).
- **Test.** The case `atlas-era-of-backward-row`, which is expected to fail.
