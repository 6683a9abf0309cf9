package org.halvern.site.source;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.Notice;
import org.halvern.formats.source.RowContent;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;

/**
 * Finds the stored rows that a delta has under another patient, as after a warehouse has merged
 * two. A key alone may be a new row's, so all else must be the same too.
 *
 * @param notices a {@link Notice#ROW_KEY} for each of the delta's rows
 */
record ReassignedRows(LoadRequest request, StoredIds ids, Spool notices) {
  private static final int KEYS_AT_ONCE = 1 << 17;

  /** What more rows of one delta say, such as a common period, marks none of them. */
  private static final int MOST_ALIKE = 256;

  void requireNone(Omissions.Rest rest, Path folder) throws IOException {
    var counts = new LongIntHashMap();
    notices.read().transferTo(notice -> counts.addTo((long) notice.value(), 1));
    var stored = new LongHashSet();
    try (var alike = new Spool(folder)) {
      rest.scan(
          request.order().tables()::contains,
          _ -> true,
          row -> {
            long likeness = RowContent.likenessOf(row);
            int count = counts.get(likeness);
            if (count > 0 && count <= MOST_ALIKE) {
              stored.add(likeness);
              Difference.write(alike, row);
            }
          });
      alike.finish();
      ListMultimap<Long, String> keys = ArrayListMultimap.create();
      notices
          .read()
          .transferTo(
              notice -> {
                if (stored.contains((long) notice.value())) {
                  keys.put((long) notice.value(), notice.details().visit());
                }
                if (keys.size() >= KEYS_AT_ONCE) {
                  test(keys, alike);
                }
              });
      test(keys, alike);
    }
  }

  private void test(ListMultimap<Long, String> keys, Spool alike) throws IOException {
    alike.read().transferTo(row -> test(keys.get(RowContent.likenessOf(row)), row));
    keys.clear();
  }

  private void test(List<String> keys, Event row) {
    String patient = request.idOf(row.patient());
    List<byte[]> own = keys.stream().map(key -> RowContent.keyAndPatient(key, patient)).toList();
    if (!own.isEmpty() && RowContent.of(row, ids).filter(it -> it.hasAny(own)).isPresent()) {
      throw Omissions.refusal(
          request,
          "has a row with the key and content of the event " + row.id() + ", and another patient",
          Differences.tableOf(row));
    }
  }
}
