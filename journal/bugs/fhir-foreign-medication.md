# Another server's Medication became the export's drug of that id

- **Found by** a model testing the clients and readers.
- **How it showed.** The patient was on warfarin.
- **Cause.** Only a patient's reference was compared with the own server.
- **Fix.** So is a drug's, a location's and an encounter's. The order is skipped and counted.
- **Cost.** None.
- **Test.** The case `fhir-medication-ids`.
