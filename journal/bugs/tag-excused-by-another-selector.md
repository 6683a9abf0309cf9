# A tag that was right in one selector hid the same tag on the wrong codes

- **Found by** a model testing `unmatchedTags` on a running cluster.
- **How it showed.** `("RX:a" WITH "route=oral") AND NOT ("GLU" WITH "route=oral")` excluded nobody and listed no tag, though no event of `GLU` has it. Copying a filter such as `table=drug_exposure` to a diagnosis does the same.
- **Cause.** A tag had one probe, on all the codes that the whole query asks it of.
- **Fix.** It has a probe for each step or guard. Inside one, the codes are still taken together, since a list may well hold some that lack the tag.
- **Cost.** At most 128 further probes. Later repeats of a tag share its last probe.
- **Test.** `DataChecksTest.aTagThatIsRightInOneSelectorIsStillUnmatchedInAnother`.
