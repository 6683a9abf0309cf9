package org.halvern.site.source;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.ObjectLongHashMap;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Ordering;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.halvern.formats.Pipeline;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.Notice;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.RowContent;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.storage.PatientTable;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the stored rows of tables that a delta has in another form. A key is not stored, but an id
 * is a hash of it and of what is. Any thread may note a row.
 */
final class RowKeys implements Closeable {
  private static final int KEYS_AT_ONCE = 1 << 17;

  /** Each key takes a hash with each stored row of its patient and table. These take minutes. */
  private static final long MOST_TESTS = 10_000_000_000L;

  private static final long TESTS_AT_ONCE = 1 << 20;

  /** Reading a row costs about so many tests. */
  private static final int TESTS_PER_ROW = 256;

  private static final Ordering<byte[]> BY_LENGTH =
      Ordering.natural().onResultOf(key -> key.length);
  private static final String DEATHS = "death";

  /** A patient's rows of one table. */
  private record Group(String patient, String table) {
    Group(Event row) {
      this(row.patient(), Differences.tableOf(row));
    }
  }

  private final LoadRequest request;
  private final PatientTable patients;
  private final StoredIds ids;
  private final Path folder;
  private final Map<String, RoaringBitmap> patientsByTable = new HashMap<>();
  private final IntLongHashMap deathDates = new IntLongHashMap();
  private @Nullable Spool notices;

  RowKeys(LoadRequest request, PatientTable patients, Path folder) {
    this.request = request;
    this.patients = patients;
    this.folder = folder;
    ids = new StoredIds(request.name());
  }

  synchronized void noteRowOfPatient(int patient, Event notice) {
    if (Differences.tableOf(notice).equals(DEATHS)) {
      deathDates.put(patient, notice.localDate());
    }
    patientsByTable
        .computeIfAbsent(Differences.tableOf(notice), _ -> new RoaringBitmap())
        .add(patient);
  }

  synchronized void noteKey(Event notice) {
    if (!request.addsToDataSet()) {
      return;
    }
    try {
      notices = notices == null ? new Spool(folder) : notices;
      notices.write(notice);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Where the patient is the key, the later row takes the earlier one's place. */
  synchronized void overtakeRowsOfPatients(BatchComparison.Shared shared, Difference difference) {
    RoaringBitmap some = RoaringBitmap.or(patientsByTable.values().iterator());
    if (some.isEmpty()) {
      return;
    }
    difference.scanStanding(
        shared,
        row -> Notice.TABLES_OF_PATIENTS.contains(Differences.tableOf(row)),
        some::contains,
        row -> {
          if (!row.event().deleted() && isOvertaken(row.event())) {
            shared.overtaken().add(row);
          }
        });
  }

  private boolean isOvertaken(Event stored) {
    String table = Differences.tableOf(stored);
    int patient = patients.numberOf(stored.patient());
    if (!table.equals(DEATHS) || !deathDates.containsKey(patient)) {
      return patientsByTable.containsKey(table) && patientsByTable.get(table).contains(patient);
    }
    boolean mayBeAnotherCause =
        stored.localDate() == deathDates.get(patient) && !stored.details().rowCodes().isEmpty();
    if (mayBeAnotherCause) {
      request
          .stops()
          .add(
              Omissions.refusal(
                  request,
                  "has a death on the date of a stored one, which may be a further cause",
                  DEATHS));
    }
    return !mayBeAnotherCause;
  }

  /** Any other key may have been given to a new row, so only the user can tell. */
  synchronized void requireNoneChanged(Omissions.Rest rest, List<Original> corrected)
      throws IOException {
    if (notices == null) {
      return;
    }
    notices.finish();
    ListMultimap<Group, Original> originals =
        Multimaps.index(corrected, row -> new Group(row.patient(), row.table()));
    ListMultimap<Group, byte[]> keys = ArrayListMultimap.create();
    notices
        .read()
        .transferTo(
            notice -> {
              keys.put(
                  new Group(request.patient(notice.patient()), Differences.tableOf(notice)),
                  RowContent.keyAndPatient(notice.details().visit(), notice.patient()));
              if (keys.size() >= KEYS_AT_ONCE) {
                test(keys, rest, originals);
              }
            });
    test(keys, rest, originals);
    new ReassignedRows(request, ids, notices).requireNone(rest, folder);
  }

  /**
   * @param corrected by the digests of their patients
   */
  private void test(
      ListMultimap<Group, byte[]> keys,
      Omissions.Rest rest,
      ListMultimap<Group, Original> corrected)
      throws IOException {
    Map<Group, List<byte[]>> sorted =
        Maps.toMap(keys.keySet(), group -> BY_LENGTH.immutableSortedCopy(keys.get(group)));
    keys.clear();
    var some = new RoaringBitmap();
    sorted.forEach(
        (group, own) -> {
          some.add(patients.numberOf(group.patient));
          for (Original row :
              corrected.get(new Group(Original.digestOf(group.patient), group.table))) {
            requireOtherKey(row.id(), group, row.rowContent(), own);
          }
        });
    Consumer<Consumer<Event>> rows =
        action ->
            rest.scan(
                request.order().tables()::contains,
                some::contains,
                row -> {
                  if (sorted.containsKey(new Group(row))) {
                    action.accept(row);
                  }
                });
    var tests = new ObjectLongHashMap<Group>();
    rows.accept(
        row -> {
          var group = new Group(row);
          if (tests.addTo(group, requireNonNull(sorted.get(group)).size()) > MOST_TESTS) {
            throw Omissions.refusal(
                request,
                "has too many rows of one patient to tell whether any has changed",
                group.table);
          }
        });
    if (!tests.isEmpty()) {
      testOnManyCores(rows, sorted);
    }
  }

  private void testOnManyCores(Consumer<Consumer<Event>> rows, Map<Group, List<byte[]>> keys)
      throws IOException {
    try (var pipeline = new Pipeline<Boolean>("test-keys", 2L * Pipeline.WORKERS, _ -> {})) {
      var batch = new Batch(keys, pipeline);
      rows.accept(batch::add);
      batch.start();
      pipeline.finish();
    }
  }

  /** Stored rows that wait to be tested. */
  private final class Batch {
    private final Map<Group, List<byte[]>> keys;
    private final Pipeline<Boolean> pipeline;
    private List<Runnable> tests = new ArrayList<>();
    private long cost;

    Batch(Map<Group, List<byte[]>> keys, Pipeline<Boolean> pipeline) {
      this.keys = keys;
      this.pipeline = pipeline;
    }

    void add(Event row) {
      var group = new Group(row);
      List<byte[]> own = requireNonNull(keys.get(group));
      tests.add(() -> requireOtherKey(row.id(), group, RowContent.of(row, ids), own));
      cost += TESTS_PER_ROW + own.size();
      if (cost >= TESTS_AT_ONCE) {
        start();
      }
    }

    void start() {
      List<Runnable> work = tests;
      tests = new ArrayList<>();
      cost = 0;
      try {
        pipeline.add(
            1,
            () -> {
              work.forEach(Runnable::run);
              return true;
            });
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void requireOtherKey(
      String id, Group group, Optional<RowContent> row, List<byte[]> keys) {
    if (row.filter(content -> content.hasAny(keys)).isPresent()) {
      throw Omissions.refusal(
          request,
          "has a row with the key and patient of the event " + id + ", and other content",
          group.table);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (notices != null) {
      notices.close();
    }
  }
}
