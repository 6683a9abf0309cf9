package org.halvern.ledger.state;

import java.util.Locale;
import java.util.regex.Pattern;
import org.halvern.ledger.wire.KeyedRecord;
import org.halvern.ledger.wire.ReadRecords;
import org.halvern.ledger.wire.Records;
import org.halvern.ledger.wire.WriteRecord;
import org.halvern.model.Refusal;

/** Small values in named collections. Each change takes the next of one series of versions. */
final class RecordStore {
  private static final int MAX_VALUE_BYTES = 256 << 10;
  private static final int MAX_KEY_LENGTH = 500;
  private static final int PAGE_BYTES = 256 << 10;
  private static final Pattern COLLECTION = Pattern.compile("[A-Za-z0-9._/-]{1,200}");
  private static final byte[] VERSION = Table.HEAD.key("record version");

  private final Store store;

  RecordStore(Store store) {
    this.store = store;
  }

  /** Returns the version of the change. */
  long write(WriteRecord write) {
    checkCollection(write.getCollection());
    if (write.getKey().length() > MAX_KEY_LENGTH || write.getValue().size() > MAX_VALUE_BYTES) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          "a record's key has at most %d characters and its value %d bytes; use a blob for more"
              .formatted(MAX_KEY_LENGTH, MAX_VALUE_BYTES));
    }
    long version = store.getLong(VERSION) + 1;
    String name = write.hasKey() ? write.getKey() : String.format(Locale.ROOT, "%019d", version);
    byte[] key = key(write.getCollection(), name);
    if (write.hasExpectedVersion()) {
      KeyedRecord current = store.get(key, KeyedRecord.parser());
      if ((current == null ? 0 : current.getVersion()) != write.getExpectedVersion()) {
        throw new Refusal(Refusal.Kind.CONFLICT, "the record has changed since it was read");
      }
    }
    if (write.hasValue()) {
      store.put(
          key,
          KeyedRecord.newBuilder()
              .setKey(name)
              .setVersion(version)
              .setValue(write.getValue())
              .build());
    } else {
      store.delete(key);
    }
    store.putLong(VERSION, version);
    store.putLong(Table.COLLECTIONS.key(write.getCollection()), version);
    return version;
  }

  Records read(ReadRecords read) {
    checkCollection(read.getCollection());
    Records.Builder page =
        Records.newBuilder()
            .setCollectionVersion(store.getLong(Table.COLLECTIONS.key(read.getCollection())));
    int[] pageBytes = {0};
    store.scan(
        key(read.getCollection(), read.getFromKey()),
        Table.RECORDS.key(read.getCollection() + '\1'),
        (key, value) -> {
          KeyedRecord found = Store.parse(value, KeyedRecord.parser());
          if (page.getRecordsCount() >= read.getLimit() || pageBytes[0] >= PAGE_BYTES) {
            page.setNextKey(found.getKey());
            return false;
          }
          page.addRecords(found);
          pageBytes[0] += value.length;
          return true;
        });
    return page.build();
  }

  private static byte[] key(String collection, String name) {
    return Table.RECORDS.key(collection + '\0' + name);
  }

  private static void checkCollection(String collection) {
    if (!COLLECTION.matcher(collection).matches()) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "a collection's name must match " + COLLECTION);
    }
  }
}
