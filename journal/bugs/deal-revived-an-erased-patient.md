# A dealt load stored an erased patient again, and listed a hidden one

- **Found by** a model testing 0.6.0.
- **How it showed.** A source with `--ids local` at the second site was unloaded and dealt. The load did not stop, and both patients were members under their new names.
- **Cause.** The command asked only about its first site's sources, and with that site's prefix.
- **Fix.** It asks about every site that may rename patients. Two more things were asked of one site alone. After a change of `--ids` a site watches its own later loads, but of a whole dealt extract it sees only its share, so the command now asks about such a source each time. And the check of letter case compares with all sites but the one that is named, so a deal now names two.
- **Cost.** A deal sends its ids to a gateway at least twice. If a stranger has an erased patient's former id, each later deal of that source needs `--yes`.
- **A wrong guess.** My first test of a later deal passed without the fix, because a delta names each of its patients to every site. Only a whole extract has the gap.
- **Test.** The three tests of deals in `LinksAtEverySiteTest`.
