# Python cut a pseudonym at a NUL, and so named another patient

- **Found by** a model testing the clients.
- **How it showed.** The member `4711`, NUL, `2` came out as `4711`, who was no member. R failed on the whole cohort.
- **Cause.** The C engine of pandas ends a cell at a NUL, and R's text cannot hold one.
- **Fix.** Python reads such a table with its other engine. R shows the NUL as `␀`, and warns.
- **Rejected.** Refusing the write, since sites may already hold such names.
- **Cost.** One search of the table's bytes.
- **Tests.** The cohort `"nul"` in the packages' tests, which `PackagesTest` runs.
