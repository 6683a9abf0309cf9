# A file from 0.2.0's export brought dropped ids back

- **Found by** a model testing the clients and loaders.
- **How it showed.** A site had edited one row of its export and loaded the whole file. After the upgrade's reload, that file again put a row's old reading beside its new one, where `unload` missed it.
- **Cause.** [A dropped id](old-id-misses-reloaded-row.md) was refused only above revision 1.
- **Fix.** It is also refused at revision 1, if the event has an export's tag `table`.
- **Rejected.** Passing such a row over as a repeat. Its old content is gone, so an edited row would be acknowledged and dropped.
- **Cost.** That file is refused whole, where 0.2.0 took it as a repeat. Each exported row of a table that a site lacks takes two more look-ups; not measured.
- **Test.** The case `ids-of-0-2`.
