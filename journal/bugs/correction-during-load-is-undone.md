# A correction that came during a load was undone

- **Found by** a model testing loads.
- **How it showed.** A diagnosis or an undated death was retracted, with 200, while a delta ran that gave it another id. The load ended with exit 0, and the event was back.
- **Cause.** The command carries only the corrections that it knew at its start. For any other changed id it sends a notice, and the site took that notice as proof that the correction had been carried.
- **Fix.** Such a notice proves nothing. The correction is then judged like any whose row has gone, and the load stops. Run again, it knows the correction and carries it.
- **Options.** The notice could name its successor, and the site could carry the correction at once. But the command's kept rows would not know, so the next load would bring the event back.
- **A wrong guess.** Notices of earlier releases' ids come with every load, and must still count, since their successors always name them.
- **Cost.** One stop when a correction meets a load that changes its id.
- **Test.** `CorrectionsHoldTest.aDeathThatIsRetractedWhileALoadMovesItStaysOut`, before the upload and before the adoption.
