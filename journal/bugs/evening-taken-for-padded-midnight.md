# A FHIR time of 19:00 in New York was taken for a padded midnight

**Found by** a model testing 0.6.0.

**How it showed.** With `--zone`, a death, a discharge and a result at `19:00:00-05:00` moved to the next day.

**Cause.** The rule for `00:00:00Z` looked only at the instant, since the zone had already replaced the written offset.

**Fix.** `When` remembers that it was written as 00:00:00 in UTC. Its text stays as it was, because keyless rows are dealt by it.

**Kept.** `05:00:00Z` with that zone still counts as a midnight. Such a time has no local clock but the zone's, and a server that pads a date and then converts it writes just that.

**Cost.** None.

**Test.** `ZoneLawTest`.
