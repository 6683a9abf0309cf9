# The check of an audit archive passed over files that the ledger had forgotten

- **Found by** a model following other testers' leads.
- **How it showed.** After a rebuild from an older backup, `archive-audit FOLDER` said "0 of 0" and exited 0, though the only file was damaged.
- **Cause.** It went through the ledger's list, and never the folder.
- **Fix.** It names each archive in the folder that the ledger has no hash of, and fails. After such a rebuild, those files must move to another folder for the check to pass.
- **Test.** `AuditArchiveTest`.
