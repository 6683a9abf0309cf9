# A stay's last row ended nothing if it lay on one day

- **Found by** a model testing the readers of files.
- **How it showed.** A bill said "still a patient" on 31 January, and the last one ran from that day to that day. The patient was in hospital for good. So was one whose finished Encounter was `partOf` an emergency visit.
- **Cause.** On that very day `StayPieces` allowed for a move to the unfinished row's ward, though that row had begun earlier. It also took any `partOf` for a ward.
- **Fix.** A row that began later than the unfinished one ends it. Only a part whose whole is missing is taken for a ward. No cost.
- **Test.** `StaysTest`, and two examples of `fhir-rules.txt`.
