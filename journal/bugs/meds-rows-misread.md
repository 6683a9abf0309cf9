# MEDS lost units, put drugs at birth, and left stays without a span

**Found by** a model testing the clients and connectors, and for the stays a model that followed up leads from reading the loader.

**How it showed.** `LAB//LOINC//2160-0//umol/L` had no unit. An `//end` with no time gave its drug on the date of birth. Nothing was `DURING` a stay with no discharge yet. `DRUG//…//Not Given` gave the drug.

**Cause.** The rule for units allowed one part between `LAB` and the unit. Every row with no time was taken to hold for life. Nothing opened an unpaired admission, and only `MEDICATION` had doses that were left out.

**Fix.** A part after a well-known code is the unit. A start or end with no time is an undated row like any other, and such an end has only its own code. An admission that no discharge follows is under way.

**What else was weighed.** Pairing an undated end with a start would let an earlier start take a later one's end.

**Cost.** In a data set with no discharges at all, each patient's last stay is open, as in OMOP with no ends.

**Test.** Four examples in `meds-rules.txt`.
