# One failed write to the log left a replica hanging

**Found by** a model testing 0.6.0. A write to the log failed while the replica applied a large entry, with committed ones behind it. The replica stayed `starting` for good, and spun on one core.

**Cause.** Ratis 3.3.0 closes its log at the failure. To close the server, it joins its updater, which is to stop at the last committed entry. The updater cannot read that, and only stops after an error if the error came before the join.

**Fix.** A member that closes applies nothing more, so `UpdaterStop` tells the updater to stop where it is. A time limit after which the process exits would have needed somebody to start it again.

**Cost.** It sets a private field of Ratis. Every test that stops a replica fails if an upgrade renames that.

**Test.** `ClosedLogTest`.
