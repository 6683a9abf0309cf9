# Notes and unit errors told a `counts` token of single patients

**Found by** a model testing crashes, limits and access. The other ways were found by reading all that such a token receives.

**How it showed.** The note on bounds appeared if one event was undecided at the query's number, so 20 queries gave one patient's result to the last digit. In the same way one patient's time of day, missing end, odd unit or lack of a unit switched a note or a refusal on, and the note on a lagging site gave the month of one event.

**Cause.** Probes were limited to common codes, but one event under such a code still answered them, and the probe for bounds kept the query's number.

**Fix.** A blurred query's probes lose the number. A site answers one only if 11 patients pass it under a single code: over a list of codes, the difference between two lists could be one patient. Asking for 11 patients and keeping the number would not do, since halving then finds the eleventh value. Rare units are left out of the census, and a common one is reported with a code under which it is common. The note on lagging sites is not given.

**Cost.** Such a token is no longer refused a comparison whose only other units are rare, and gets a standing note on that. It loses the note on lagging sites. `Probes` has a new field on the wire. A site reads the holders of a probe that finds something; the time was not measured.

**Test.** `BlurredNotesTest`. `CodeSearchTest` expected a refusal and a note that one patient's unit caused, with only its text hidden. It now expects neither.
