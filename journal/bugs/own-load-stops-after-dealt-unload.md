# A site's own load stopped after `unload --deal`

- **Found by** a model testing the connectors.
- **How it showed.** The stop said that the other sites keep their shares, which had gone.
- **Cause.** A site could not tell that unload from one of its share alone.
- **Fix.** It notes an unload that was pledged to a deal. The command then asks the deal's other sites, and stops only if one may keep a correction, or cannot be asked.
- **A wrong guess.** The stop seemed wholly needless. But corrections over HTTP outlast the unload, and a site's own load would not heed another's.
- **Cost.** One field, and two requests. A correction of any data set at those sites counts.
- **Tests.** `WholeDealTest`: `aSiteMayLoadItsOwnOnceAllSharesAreUnloaded`, `butNotIfAnotherSiteKeepsACorrection`.
