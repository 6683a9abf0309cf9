# Another server's patient was taken for the site's own

- **Found by** a model testing the clients and loaders.
- **How it showed.** A delta whose only references named another server's patient 17 filed them under the site's 17.
- **Cause.** The only server that was named counted as the export's own, whatever the manifest said.
- **Fix.** With a manifest, such a server must pass the same test as one among several, or the load asks for `--server`.
- **Cost.** An export through a proxy, with numeric ids and no Encounters, needs `--server`.
- **Test.** `FhirRefreshTest.aServerThatTheManifestDoesNotNameIsNotTakenForItsOwn`.
