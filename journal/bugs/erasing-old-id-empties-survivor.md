# Erasing a merged-away id takes the survivor's events

- **Found by** a model testing loads. The journal had it as [a price](../merges-of-erased-records.md).
- **How it showed.** Two merged records shared a national number. Once the old id was erased, every resource that named that number was dropped, new ones too.
- **Cause.** A shared identifier counted for the erased record, so that a later merge which copies identifiers could not bring an erased history back.
- **Fix.** It counts for the survivor, unless all who have it are erased. The later merge now stops the load instead.
- **Rejected.** Noting whether the merge or the erasure came first. A first load cannot know that, so it would differ from the deltas.
- **Cost.** After `--yes` at that stop, resources that name only a copied identifier count for the survivor, as rewritten ones do.
- **Test.** `WithdrawnMergesTest.erasingAMergedAwayIdHidesTheSurvivorAndLeavesTheirEvents`.
