# `archive-audit` replaced another archive of the same name

**Found by** a model testing the operator's tools, by reading.

**How it showed.** A file is named for its first and last entry, so another network's archive in the folder could have the name. Its entries were then gone for good.

**Cause.** The draft was renamed over whatever was there.

**Fix.** The command refuses unless the file has the same entries, as after a run that was cut short.

**Cost.** None.

**Test.** `AuditArchiveTest`.
