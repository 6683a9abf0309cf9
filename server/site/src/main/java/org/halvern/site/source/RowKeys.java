package org.halvern.site.source;

import com.carrotsearch.hppc.IntLongHashMap;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.Notice;
import org.halvern.formats.source.RowIds;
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

  /** Each test takes a hash, so among more keys of a patient only those of one date are tested. */
  private static final int FEW_KEYS = 256;

  private static final String DEATHS = "death";

  /** A patient's rows of one table, and of one date unless that is null. */
  private record Group(String patient, String table, @Nullable Long date) {}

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
    if (!UndatedDeaths.isDeath(stored) || !deathDates.containsKey(patient)) {
      return patientsByTable.containsKey(table) && patientsByTable.get(table).contains(patient);
    }
    boolean mayBeAnotherCause =
        table.equals(DEATHS)
            && stored.localDate() == deathDates.get(patient)
            && !stored.details().rowCodes().isEmpty();
    if (mayBeAnotherCause && !request.order().confirmed()) {
      throw Omissions.refusal(
          request, "has a death on the date of a stored one, which may be a further cause", DEATHS);
    }
    return !mayBeAnotherCause;
  }

  /** Any other key may have been given to a new row, so only the user can tell. */
  synchronized void requireNoneChanged(Omissions.Rest rest) throws IOException {
    if (notices == null) {
      return;
    }
    notices.finish();
    ListMultimap<Group, String> keys = ArrayListMultimap.create();
    notices
        .read()
        .transferTo(
            notice -> {
              String patient = request.patient(notice.patient());
              keys.put(
                  new Group(patient, Differences.tableOf(notice), null), notice.details().visit());
              keys.put(
                  new Group(patient, Differences.tableOf(notice), notice.localDate()),
                  notice.details().visit());
              if (keys.size() >= 2 * KEYS_AT_ONCE) {
                test(keys, rest);
              }
            });
    test(keys, rest);
  }

  private void test(ListMultimap<Group, String> keys, Omissions.Rest rest) {
    var some = new RoaringBitmap();
    keys.keySet().forEach(group -> some.add(patients.numberOf(group.patient)));
    rest.scan(
        request.order().tables()::contains,
        some::contains,
        row -> {
          String table = Differences.tableOf(row);
          List<String> all = keys.get(new Group(row.patient(), table, null));
          if (hasKey(
              row,
              all.size() <= FEW_KEYS
                  ? all
                  : keys.get(new Group(row.patient(), table, row.localDate())))) {
            throw Omissions.refusal(
                request,
                "has a row with the key and patient of the event "
                    + row.id()
                    + ", and other content",
                table);
          }
        });
    keys.clear();
  }

  private boolean hasKey(Event row, List<String> keys) {
    if (keys.isEmpty()) {
      return false;
    }
    Event asRead =
        new Event(
            "",
            1,
            false,
            request.idOf(row.patient()),
            row.code(),
            row.time(),
            row.value(),
            row.unit(),
            row.details().withVisit(VisitNumbers.asWritten(row.details().visit())));
    HashValue128 tags = RowIds.hashOfTags(row.details().tags());
    return keys.stream()
        .anyMatch(key -> ids.of(RowIds.ofContent(key, asRead, tags)).stored().equals(row.id()));
  }

  @Override
  public synchronized void close() throws IOException {
    if (notices != null) {
      notices.close();
    }
  }
}
