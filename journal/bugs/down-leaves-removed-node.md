# No command stopped a node that had left `cluster.yaml`

- **Found by** a model testing the operator's tools.
- **How it showed.** `down --node` said that there is no such node, and `down` exited 0 and left it running.
- **Cause.** The command looked for processes only under the configured names.
- **Fix.** It also finds them by the folder's locked pid files. `down --host` leaves them, since a removed node has no host.
- **Cost.** None.
- **Test.** `SlipsTest.downStopsANodeThatHasLeftTheConfiguration`.
