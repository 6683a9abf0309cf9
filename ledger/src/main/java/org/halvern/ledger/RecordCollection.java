package org.halvern.ledger;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.ReadRecords;
import org.halvern.ledger.wire.Records;
import org.halvern.ledger.wire.WriteRecord;

/**
 * Small durable values, in order of key, that every ledger node holds. Calls block, are
 * linearizable, and take effect once however often they are resent.
 *
 * <p>Gateways and ledger nodes may use any collection. A site may read those named {@code
 * shared/…}, and read and append to those named {@code site/ITS-NAME/…}. Keys have up to 500
 * characters, and values up to 256 KiB.
 */
public final class RecordCollection {
  /** The expected version of a record that must not exist yet. */
  public static final long ABSENT = 0;

  /** A record, with the version of the change that last wrote it. */
  public record Entry(String key, long version, ByteString value) {}

  /**
   * Consecutive records.
   *
   * @param collectionVersion grows with each change of the collection, deletions included
   * @param nextKey where the next page starts, if there is one
   */
  public record Page(long collectionVersion, List<Entry> entries, Optional<String> nextKey) {}

  private final Ledger ledger;
  private final String name;

  RecordCollection(Ledger ledger, String name) {
    this.ledger = ledger;
    this.name = name;
  }

  /** Returns the record's new version. */
  public long put(String key, ByteString value) {
    return write(change().setKey(key).setValue(value));
  }

  /** Fails with {@code CONFLICT} unless the record is at the expected version. */
  public long put(String key, ByteString value, long expectedVersion) {
    return write(change().setKey(key).setValue(value).setExpectedVersion(expectedVersion));
  }

  /** Adds a record whose key is its version in 19 digits, and returns that version. */
  public long append(ByteString value) {
    return write(change().setValue(value));
  }

  public void delete(String key) {
    write(change().setKey(key));
  }

  public Optional<Entry> get(String key) {
    return list(key, 1).entries().stream().filter(entry -> entry.key().equals(key)).findAny();
  }

  /** A cheap way to learn whether a cached copy is still current. */
  public long version() {
    return list("", 0).collectionVersion();
  }

  /** Up to {@code limit} records from {@code fromKey} on; fewer if they are large. */
  public Page list(String fromKey, int limit) {
    ReadRecords.Builder read =
        ReadRecords.newBuilder().setCollection(name).setFromKey(fromKey).setLimit(limit);
    Records page = ledger.call(Command.newBuilder().setReadRecords(read)).getRecords();
    return new Page(
        page.getCollectionVersion(),
        page.getRecordsList().stream()
            .map(found -> new Entry(found.getKey(), found.getVersion(), found.getValue()))
            .toList(),
        page.hasNextKey() ? Optional.of(page.getNextKey()) : Optional.empty());
  }

  private WriteRecord.Builder change() {
    return WriteRecord.newBuilder().setCollection(name);
  }

  private long write(WriteRecord.Builder change) {
    return ledger.callOnce(Command.newBuilder().setWriteRecord(change)).getNumber();
  }
}
