package org.halvern.ledger.state;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.halvern.ledger.wire.ArchiveAudit;
import org.halvern.ledger.wire.AuditArchive;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.AuditPage;
import org.halvern.ledger.wire.Definition;
import org.halvern.ledger.wire.ReadAudit;
import org.halvern.ledger.wire.Result;
import org.halvern.model.Refusal;
import org.halvern.model.SavedDefinition;
import org.halvern.model.SiteVersion;

/** The audit trail. No command changes an entry, and only archiving removes the oldest. */
final class AuditLog {
  /** Together these bound how long a reading holds up the commands behind it. */
  private static final int PAGE_SCANNED_ENTRIES = 1000;

  private static final int PAGE_SCANNED_BYTES = 400 << 10;
  private static final byte[] COUNT = KeySpace.HEAD.key("audit count");

  private static final byte[] ARCHIVED_THROUGH = KeySpace.HEAD.key("audit archived through");

  private static final long START_OF_2026 = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  private static final long BLIND_JUMP = 1 << 24;

  /** Leaves room for entries and blind jumps before the next epoch's numbers. */
  private static final long MOST_MILLIS = SiteVersion.EPOCH_SPAN / 4 * 3;

  private final Store store;
  private final BlobStore blobs;
  private final BooleanSupplier isUpgraded;

  AuditLog(Store store, BlobStore blobs, BooleanSupplier isUpgraded) {
    this.store = store;
    this.blobs = blobs;
    this.isUpgraded = isUpgraded;
  }

  long nextNumber() {
    return store.getLong(COUNT) + 1;
  }

  /** Adds the entries of a command, with the snapshot that it got, if it got one. */
  void append(List<AuditEntry> entries, Result result) {
    long count = store.getLong(COUNT);
    for (AuditEntry given : entries) {
      AuditEntry.Builder entry =
          given.toBuilder().setNumber(++count).setSnapshotId(result.getCut().getId());
      if (result.hasDefinition()) {
        Definition saved = result.getDefinition();
        entry.setSubject(new SavedDefinition.Id(saved.getName(), saved.getVersion()).toString());
      }
      if (entry.getSitesCount() == 0) {
        result.getCut().getVersionsList().forEach(version -> entry.addSites(version.getSite()));
      }
      store.put(KeySpace.AUDIT.key(count), entry.build());
      noteUse(entry.getSubjectBlob(), count);
      if (!entry.getSubjectBlob().isEmpty()) {
        countAwaited(entry.getSubjectBlob(), -1);
      }
    }
    store.putLong(COUNT, count);
  }

  /** A text is stored before its entry, and must not be deleted between the two. */
  void expectUseOf(String blob) {
    noteUse(blob, nextNumber());
  }

  /** Other entries may come first, take the expected number, and be archived. */
  void awaitEntryFor(String blob) {
    countAwaited(blob, 1);
  }

  private void countAwaited(String blob, int change) {
    long awaited = store.getLong(awaitedKey(blob)) + change;
    if (awaited > 0) {
      store.putLong(awaitedKey(blob), awaited);
    } else if (awaited == 0) {
      store.delete(awaitedKey(blob));
    }
  }

  private static byte[] awaitedKey(String blob) {
    return KeySpace.HEAD.key("entries awaited for blob " + blob);
  }

  /** Replicas replay different stretches of release 0.1.0's log, so its blobs are not followed. */
  private void noteUse(String blob, long number) {
    if (!blob.isEmpty() && isUpgraded.getAsBoolean()) {
      store.putLong(KeySpace.LAST_USES.key(blob), number);
    }
  }

  /** The page is empty only at the end of the trail. */
  AuditPage readAfter(long number) {
    AuditPage.Builder page = AuditPage.newBuilder();
    int[] bytes = {0};
    store.scan(
        KeySpace.AUDIT.key(Math.max(number, store.getLong(ARCHIVED_THROUGH)) + 1),
        KeySpace.AUDIT.end(),
        (_, value) -> {
          page.addEntries(Store.parse(value, AuditEntry.parser()));
          bytes[0] += value.length;
          return bytes[0] < PAGE_SCANNED_BYTES && page.getEntriesCount() < PAGE_SCANNED_ENTRIES;
        });
    return page.build();
  }

  void archive(ArchiveAudit command) {
    AuditArchive archive = command.getArchive();
    List<AuditEntry> oldest = readAfter(0).getEntriesList();
    if (oldest.isEmpty()
        || oldest.getFirst().getNumber() != archive.getFirst()
        || store.get(KeySpace.AUDIT.key(archive.getLast())) == null) {
      throw new Refusal(Refusal.Kind.CONFLICT, "those are no longer the oldest entries");
    }
    byte[] end = KeySpace.AUDIT.key(archive.getLast() + 1);
    store.deleteRange(KeySpace.AUDIT.key(archive.getFirst()), end);
    store.put(KeySpace.ARCHIVES.key(archive.getLast()), archive);
    store.putLong(ARCHIVED_THROUGH, archive.getLast());
    for (String blob : command.getSubjectBlobsList()) {
      long lastUse = store.getLong(KeySpace.LAST_USES.key(blob));
      if (lastUse > 0 && lastUse <= archive.getLast() && store.get(awaitedKey(blob)) == null) {
        blobs.delete(blob);
        store.delete(KeySpace.LAST_USES.key(blob));
      }
    }
    store.reclaim(KeySpace.AUDIT.start(), end);
    store.reclaim(KeySpace.CHUNKS.start(), KeySpace.CHUNKS.end());
  }

  AuditPage archives() {
    AuditPage.Builder page = AuditPage.newBuilder();
    store.forEach(KeySpace.ARCHIVES, AuditArchive.parser(), page::addArchives);
    return page.build();
  }

  /** Leaves a gap for the entries that may have been lost. */
  void skipTo(long count) {
    store.putLong(beforeGap(count), store.getLong(COUNT));
    store.putLong(COUNT, count);
  }

  /** By the clock, since a forgotten history may have jumped from the same count. */
  void skipPastLost(long epochStart, long timeMillis) {
    long count = store.getLong(COUNT);
    long millis = timeMillis - START_OF_2026;
    boolean isUsable = millis > 0 && epochStart + millis > count && millis < MOST_MILLIS;
    skipTo(isUsable ? epochStart + millis : Math.max(epochStart, count + BLIND_JUMP));
  }

  private long lastBeforeGapAt(long unused) {
    long[] number = {store.getLong(COUNT)};
    store.scan(
        KeySpace.AUDIT.key(unused),
        KeySpace.AUDIT.end(),
        (_, next) -> {
          number[0] = Store.parse(next, AuditEntry.parser()).getNumber() - 1;
          return false;
        });
    return Math.min(unused - 1, store.getLong(beforeGap(number[0])));
  }

  private static byte[] beforeGap(long lastNumberOfGap) {
    return KeySpace.HEAD.key("audit count before gap", lastNumberOfGap);
  }

  /** A page may be short, or even empty, and still have a next one. */
  AuditPage read(String site, ReadAudit read) {
    long count = store.getLong(COUNT);
    long number = read.getBefore() > 0 ? Math.min(count, read.getBefore() - 1) : count;
    long archived = store.getLong(ARCHIVED_THROUGH);
    AuditPage.Builder page = AuditPage.newBuilder().setArchivedThrough(archived);
    for (int bytes = 0, scanned = 0;
        number > archived
            && scanned < PAGE_SCANNED_ENTRIES
            && bytes < PAGE_SCANNED_BYTES
            && page.getEntriesCount() < read.getLimit();
        scanned++) {
      AuditEntry entry = store.get(KeySpace.AUDIT.key(number), AuditEntry.parser());
      if (entry == null) {
        number = lastBeforeGapAt(number);
        continue;
      }
      number--;
      bytes += entry.getSerializedSize();
      if ((site.isEmpty() || entry.getSitesList().contains(site))
          && (read.getSinceMillis() == 0 || entry.getTimeMillis() >= read.getSinceMillis())
          && (read.getWho().isEmpty() || read.getWho().equals(entry.getWho()))
          && (read.getAct().isEmpty() || isOfAct(entry, read.getAct()))) {
        page.addEntries(entry);
      }
    }
    return page.setNextBefore(number > archived ? number + 1 : 0).build();
  }

  /** "members" stands for every option that gives a list of patients. */
  private static boolean isOfAct(AuditEntry entry, String act) {
    Set<String> options = act.equals("members") ? Set.of(act, "index", "recruit") : Set.of(act);
    return act.equals(entry.getAct())
        || entry.getOptionsList().stream().anyMatch(options::contains);
  }
}
