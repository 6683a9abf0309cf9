# A withdrawal hid a stranger by a merge that was already undone

- **Found by** a model testing 0.6.0.
- **How it showed.** A load parted two FHIR records and reported its version. Its site was killed, and the former survivor withdrew. The other record was then missing from complete answers.
- **Cause.** The ledger's copy of a site's links gained new ones before a load was saved, but lost old ones only by a chore, up to half a second later. If that was the site's last merge, a restarted leader took itself for one that had never linked anyone, and never renewed the copy.
- **Fix.** A replica that has applied a parting has the copy renewed before it acknowledges a load. A new leader renews it if the site has FHIR patients. Marking such links as unsure beforehand would not do, since a withdrawal follows unsure links too.
- **Cost.** One more call to the ledger for a load that parts records. While a restarted ledger cannot take links, that load gets 503, and its repeat is acknowledged. A withdrawal between the load's commit and its acknowledgment can still follow the old merge, and names the record.
- **Test.** `LinksAtEverySiteTest.aMergeThatALoadHasUndoneHidesNobodyThoughItsSiteStopsAtOnce`.
