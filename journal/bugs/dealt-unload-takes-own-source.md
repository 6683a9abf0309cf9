# `unload --deal` removed a site's own source

- **Found by** a model testing the fix for whole deals, before the option was released.
- **How it showed.** An extract was dealt over two sites, and a third loaded its own, both under the default name `omop`. `unload --deal` removed the third's 40 events too, and exited with 0.
- **Cause.** The command took every site that had a source of that name.
- **Fix.** Sites say whether theirs is a share, and the command takes only those. It names the sites that keep their own.
- **Tests.** `WholeDealTest.anUnloadSparesASitesOwnSourceOfThatName` and `anUnloadOfASourceThatWasNeverDealtIsRefused`.
- **Cost.** A source that was last dealt before 0.4.0, or to a lone site that others have since joined, is not marked as a share. It takes `unload --site`.
