# Large loads at once waited for each other's memory

- **Found by** a model testing the shared heap budget (31cfdcea), twice, with no fault.
- **How it showed.** Four event files of the same 900,000 known patients were loaded at once at a replica of 512 MB. All stopped at about 57% for two minutes, and then exited with 1, saying that no replica could be reached. Writes of 50,000 events got `short_of_memory` meanwhile.
- **Causes.** A load kept what it held while it waited for more, and there was room for only two to grow. A load that waited for a turn kept its memory too, while the turn's holder waited for that. The refusal came in mid-upload, so the client saw only a broken connection.
- **Fix.** The other loads always leave room for the largest to finish (`LoadShares`), and it never waits for them, even if new patients have shrunk the room. A turn comes with all the memory that its load can need. A load that is refused for lack of room is read to its end, so that its sender hears why.
- **Rejected.** Two seats for all large loads: a third of 60,000 patients would have waited beside ample memory.
- **Cost.** On a small heap large loads partly run one after another: those four took 26 s, against the 22 s that the finder measured for one at a time. One that waits for a minute still gets 503 and is sent again. Turns are no longer given in the order of asking.
- **Elsewhere.** Writes, a site's query calls and plans, unchecked bodies and `shared-ids` never wait for memory while they hold some. [The gateway's queries did](queries-jam-the-gateway.md).
- **Test.** `VariedLoadsTest.loadsThatTogetherNeedMoreThanThereIsAllFinish`.
