# A reload undid a retraction, or lost a death

- **Found by** a model that wrote `IdentityModelTest`.
- **How it showed.** After `unload` and a reload, a retracted result was back if its resource had gained a coding in front. A retracted birth swallowed the death that had taken its place. A corrected result stayed with a record that the reload merged away.
- **Cause.** An unload removes each correction's `Original` and the resource's other rows. The reload then matched corrections by their places.
- **Fix.** `UnloadedRows` reads all that an unload removed, which the store keeps until the older snapshots expire. The reload is judged by that, as a refresh would be, and stores the `Original` again. Once that has expired, a retraction whose place has another code stops the load.
- **Options.** Keeping the `Original` through an unload would keep digests of an erased source. The corrected row's first revision goes a week after the correction, which may be long before the unload.
- **Cost.** One more look-up for each reloaded event; not timed.
- **Tests.** `IdentityFindsTest`: `aRetractedResultStaysOut…`, `aRetractedBirthSpares…`. `ReloadLikeRefreshTest.aCorrectionFollowsAMergeAcrossAnUnload`.
