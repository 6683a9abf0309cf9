# The checker took a fault of one ledger node for a restart of the ledger

- **Found by** a model checking the checker's new excuses against the manual.
- **Cause.** A site counted as possibly unconfirmed after any fault that touched any ledger node, and every site did so while that fault lasted. The manual allows this only after most ledger nodes restart. So with one ledger node down, the judge passed an answer with no upper bound, and a refusal of issued tokens. Every planted history had stopped all three nodes.
- **Fix.** A fault through which most ledger nodes ran untouched excuses nothing.
- **Test.** The two planted histories in `test_losses.py` whose names end in `most_ledger_nodes_ran_on`.
