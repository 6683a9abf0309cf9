# A clipped span forgot its dates once it was wrapped

- **Found by** a model testing clips with pairs of queries that must agree.
- **How it showed.** A stay ends on 3 January at 20:00-08:00, and is `CLIPPED TO "2021-01-03"`. Joined, clipped again, or in an OR with another clipped span, it held a diagnosis dated 4 January. First dates had the same fault. A period whose exit lay on another zone's evening before its first date did not hold its own entry.
- **Cause.** An edge that a clip does not cut keeps its instant. The dates were enforced by a second, stretched copy of the spans. That saw only the outermost clip, let one branch vouch for another, and dropped some periods.
- **Fix.** The copy is gone. `ClippedPart` splits any pattern by the dates that its spans inherit, and `ClipLowering` tests a time against those dates. Where parts differ, a time beyond one's dates is held only if another holds it, or the whole span goes further.
- **What failed.** That test alone let `SAME SPAN` count an event that only the next span held by right. So the step's own span also limits the dates. A mark on each edge was rejected, since it would change every comparison.
- **Cost.** Two new operators in plans. With one clip the spans are now worked out once and not twice; with different clips, once more for each. Not measured.
- **Test.** `LocalDatesTest.aClipsLastDateLastsThroughEveryWrapper` and the five after it, and the mixed clips of `StudyFormsTest`. One model changed both the engine and the reference, and they share `ClippedPart`, so only the worked cases judge it independently.
