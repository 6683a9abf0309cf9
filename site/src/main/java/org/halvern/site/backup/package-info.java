/**
 * A site's backup as one file, and the way back from it. Start at {@link
 * org.halvern.site.backup.BackupFile}.
 *
 * <p>Restoring only puts data on a disk. Whether that data may pass as the site's current state is
 * decided afterwards, by comparing it with what the ledger has acknowledged.
 */
@NullMarked
package org.halvern.site.backup;

import org.jspecify.annotations.NullMarked;
