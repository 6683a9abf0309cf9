# A log that the ledger had given up won by its higher term

- **Found by** the model of elections, once it had sites.
- **How it showed.** After a rollback, two of three nodes went on in a lower term than the third had reached. The third returned while the sites were away, won, and had the other two give up their seats.
- **Cause.** Logs were compared by terms alone, which only grow while no disk goes back.
- **Fix.** A node counts for a winner only if that holds all that the node knows to be committed. [The journal](../what-protects-each-command.md#the-model) says what is left.
- **Cost.** One field in a survey's answer.
- **Test.** `FallenTermTest`.
