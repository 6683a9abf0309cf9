# A load undid a second correction, or a corrected supply

**Found by** a model testing this release's changes to loads. No release had it.

**How it showed.** A sex was corrected, the server followed, and the site then corrected it back. The next delta gave it the server's again. A corrected `days_supply` was overwritten when its dispense moved by a day.

**Cause.** A field follows its source while the correction has it as the row first did. A field that was corrected back looks just so. And `days_supply` was copied with the end, though no digest covered it.

**Fix.** Once the correction and the source have both changed a field, its digest is dropped, and it never follows again. The supply is a field of its own.

**What else was weighed.** Dropping the digest as soon as a field is corrected. Then a stay that was closed by mistake, and opened again, would never end.

**Test.** `CorrectionsHoldTest.aValueThatIsCorrectedBackStillOutranksItsSource` and `aCorrectedSupplyStaysWhenItsDispenseMoves`.
