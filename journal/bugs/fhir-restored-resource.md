# A deletion beat a later version in the same folder

- **Found by** a model that looked for faults which users report of other systems.
- **How it showed.** Three successive exports, loaded as one folder, lost a resource that the third had restored.
- **Cause.** Bulk Data's deletions have no version or time, and then always won.
- **Fix.** Each file takes the time of the manifest that lies nearest to it.
- **Cost.** Not measured.
- **Test.** `FhirRefreshTest.manifestsOrderADeletionWithinOneFolder`.
