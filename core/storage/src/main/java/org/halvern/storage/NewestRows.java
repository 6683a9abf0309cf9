package org.halvern.storage;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Ranges;
import org.halvern.storage.ids.CopiedIds;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.ids.IdLookup;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.Stamps;
import org.halvern.storage.state.StoreHead;
import org.halvern.storage.write.Purge;
import org.halvern.storage.write.StandingRows;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * The highest stored revision of each id at one instant, retractions too, for comparing a load with
 * what is there. Safe for many threads. It keeps its files until it is closed.
 */
public final class NewestRows implements AutoCloseable {
  /** A stored event, and where it lies. */
  public static final class Row {
    private final Event event;
    private final RowSource source;
    private final int number;
    private final @Nullable Row twin;

    private Row(Event event, RowSource source, int number) {
      this(event, source, number, null);
    }

    private Row(Event event, RowSource source, int number, @Nullable Row twin) {
      this.event = event;
      this.source = source;
      this.number = number;
      this.twin = twin;
    }

    @Decided
    public Event event() {
      return event;
    }

    /**
     * Whether {@link Finder#find} met its revision more than once, as a load of release 0.4 or 0.5
     * could store it (journal/bugs/two-segments-settled-at-once.md).
     */
    public boolean hasTwin() {
      return twin != null;
    }
  }

  /** The rows that a search may want. */
  private enum Among {
    STANDING,
    ALL
  }

  private interface RowTest {
    boolean test(RowSource source, int row);
  }

  final StoreHead.Pin pin;
  final PatientTable patients;
  private final CopiedIds copiedIds = new CopiedIds();
  private final Map<RowSource, Integer> sizes = new HashMap<>();

  NewestRows(StoreHead.Pin pin, PatientTable patients) {
    this.pin = pin;
    this.patients = patients;
    pin.state.layers().forEach(layer -> sizes.put(layer.source(), layer.rows()));
  }

  /** False only if no row is past revision 1. */
  public boolean hasCorrections() {
    return sizes.entrySet().stream()
        .anyMatch(layer -> layer.getKey().hasCorrections(layer.getValue()));
  }

  /** The row's stamp, or all that it may have had if compaction has dropped that. */
  public Range<Long> possibleBirths(Row row) {
    long born = row.source.born(row.number);
    return Range.closed(born, born == 0 ? pin.state.horizon() : born);
  }

  /** The sources that rows name, until compaction has dropped the last of each. */
  public SortedSet<String> sources() {
    SortedSet<String> names = new TreeSet<>();
    sizes.keySet().forEach(source -> names.addAll(source.sources()));
    names.remove("");
    return names;
  }

  /**
   * Passes on a source's rows.
   *
   * @param except rows to pass over
   * @param patient which to take by their patient's number, which for a retraction is arbitrary
   */
  @Decided
  public void scan(SourceRows of, Marks except, IntPredicate patient, Consumer<Row> action) {
    var standing = new StandingRows(pin.state);
    scan(
        of,
        source ->
            row ->
                patient.test(source.patient(row))
                    && !except.has(source, row)
                    && standing.isStored(source, row),
        action);
  }

  /**
   * Passes on a source's rows that came after a stamp, for as long as the action returns true. The
   * stamp must not have expired.
   */
  @Decided
  public void scanBornAfter(long stamp, SourceRows of, Predicate<Row> action) {
    var standing = new StandingRows(pin.state);
    for (Layer layer : pin.state.layers()) {
      RowSource source = layer.source();
      if (source instanceof Segment segment && segment.newestStamp() <= stamp) {
        continue;
      }
      IntFunction<Event> events = source.events(0, patients);
      if (!of.forEachIn(
          layer,
          patients,
          row -> source.born(row) > stamp && standing.isStored(source, row),
          row -> action.test(new Row(events.apply(row), source, row)))) {
        return;
      }
    }
  }

  /** Whether compaction cannot have dropped any row that was removed at that stamp. */
  public boolean hasAllRemovedAt(long stamp) {
    return stamp > pin.state.horizon();
  }

  /** As {@link #scan}, for the rows that were removed at a stamp. */
  public void scanRemovedAt(
      long stamp, SourceRows of, Marks except, IntPredicate patient, Consumer<Row> action) {
    var standing = new StandingRows(pin.state);
    scan(
        of,
        source ->
            row ->
                patient.test(source.patient(row))
                    && !except.has(source, row)
                    && standing.isKeptSince(stamp, source, row),
        action);
  }

  /** The numbers of some patients of whom a source has live events, up to so many. */
  public RoaringBitmap somePatients(SourceRows of, int most) {
    var standing = new StandingRows(pin.state);
    var found = new RoaringBitmap();
    for (Layer layer : pin.state.layers()) {
      RowSource source = layer.source();
      RoaringBitmap retractions = source.retractions(layer.rows());
      IntPredicate isNew =
          row ->
              !retractions.contains(row)
                  && !found.contains(source.patient(row))
                  && standing.isStored(source, row);
      if (!of.forEachIn(
          layer,
          patients,
          isNew,
          row -> found.checkedAdd(source.patient(row)) && found.getCardinality() < most)) {
        break;
      }
    }
    return found;
  }

  /** Passes on those that are part of a correction which still waits. */
  @Decided
  public void scanWaiting(SourceRows of, Consumer<Row> action) {
    var standing = new StandingRows(pin.state);
    Stamps waiting = pin.state.waiting();
    for (Layer layer : pin.state.layers()) {
      RowSource source = layer.source();
      if (!(source instanceof Segment segment)
          || waiting.anyBetween(segment.oldestStamp(), segment.newestStamp())) {
        IntPredicate waits =
            row -> waiting.contains(source.born(row)) && standing.stands(source, row);
        pass(source, of.in(layer, patients, waits), action);
      }
    }
  }

  /** Passes on the stored rows of several sources, in the order of those sources' names. */
  public void scanBySource(SourceRows of, Consumer<Row> action) {
    var standing = new StandingRows(pin.state);
    SortedMap<String, Map<RowSource, RoaringBitmap>> bySource = new TreeMap<>();
    for (Layer layer : pin.state.layers()) {
      RowSource source = layer.source();
      for (int row : of.in(layer, patients, row -> standing.isStored(source, row))) {
        bySource
            .computeIfAbsent(source.sourceOf(row), _ -> new LinkedHashMap<>())
            .computeIfAbsent(source, _ -> new RoaringBitmap())
            .add(row);
      }
    }
    bySource.values().forEach(some -> some.forEach((source, rows) -> pass(source, rows, action)));
  }

  /** Passes on the ids of the stored rows. */
  public void forEachStoredId(SourceRows of, Consumer<String> action) {
    var standing = new StandingRows(pin.state);
    for (Layer layer : pin.state.layers()) {
      RowSource source = layer.source();
      of.in(layer, patients, row -> standing.isStored(source, row))
          .forEach((int row) -> action.accept(source.id(row)));
    }
  }

  /**
   * Passes on rows' ids, also of those that were removed or revised. Compaction drops such rows at
   * its own pace, so another replica may lack them.
   */
  public void forEachId(SourceRows of, boolean onlyGone, Consumer<String> action) {
    var standing = new StandingRows(pin.state);
    for (Layer layer : pin.state.layers()) {
      RowSource source = layer.source();
      of.in(layer, patients, row -> !onlyGone || !standing.stands(source, row))
          .forEach((int row) -> action.accept(source.id(row)));
    }
  }

  /** Passes on the ids of some patients' events, stored or waiting. */
  @Decided
  public void forEachIdOf(RoaringBitmap somePatients, Consumer<String> action) {
    var standing = new StandingRows(pin.state);
    for (Layer layer : pin.state.layers()) {
      Purge.rowsOf(somePatients, layer).stream()
          .filter(row -> standing.stands(layer.source(), row))
          .forEach(row -> action.accept(layer.source().id(row)));
    }
  }

  private void scan(SourceRows of, Function<RowSource, IntPredicate> wanted, Consumer<Row> action) {
    for (Layer layer : pin.state.layers()) {
      pass(layer.source(), of.in(layer, patients, wanted.apply(layer.source())), action);
    }
  }

  private void pass(RowSource source, RoaringBitmap rows, Consumer<Row> action) {
    IntFunction<Event> events = source.events(rows.getCardinality(), patients);
    rows.forEach((int row) -> action.accept(new Row(events.apply(row), source, row)));
  }

  /** All but the erased, whether or not they have a row. */
  public void forEachPatientName(Consumer<String> action) {
    for (int number = 0; number < patients.nextNumber(); number++) {
      byte[] name = patients.utf8Of(number);
      if (name.length > 0 && !Ranges.isErased(name)) {
        action.accept(new String(name, StandardCharsets.UTF_8));
      }
    }
  }

  /** Passes on the {@link Details#variant} of each live event of a source, but for some. */
  public void forEachVariant(SourceRows of, Marks except, Consumer<Details> action) {
    var standing = new StandingRows(pin.state);
    for (Layer layer : pin.state.layers()) {
      RowSource source = layer.source();
      RoaringBitmap rows =
          of.in(layer, patients, row -> !except.has(source, row) && standing.isStored(source, row));
      rows.andNot(source.retractions(layer.rows()));
      rows.forEach((int row) -> action.accept(source.variant(row)));
    }
  }

  /** Whether a source has any of about so many rows, evenly spread, of each layer. */
  public boolean sampleHas(SourceRows of, int rowsPerLayer) {
    var standing = new StandingRows(pin.state);
    for (Layer layer : pin.state.layers()) {
      int step = Math.max(1, layer.rows() / rowsPerLayer);
      IntPredicate sampled = row -> row % step == 0 && standing.isStored(layer.source(), row);
      if (!of.forEachIn(layer, patients, sampled, _ -> false)) {
        return true;
      }
    }
    return false;
  }

  /** False only if there is no such row. */
  public boolean mayHave(SourceRows of) {
    return Streams.stream(pin.state.layers())
        .anyMatch(layer -> !of.forEachIn(layer, patients, _ -> true, _ -> false));
  }

  /**
   * Passes on the rows past revision 1 that have a wanted id. An {@link IdKind} spares it a look at
   * the others.
   *
   * @param waiting is given the ids of those that are part of a correction which still waits
   */
  public void scanCorrections(
      Predicate<String> wanted, Consumer<Row> stored, Consumer<String> waiting) {
    var standing = new StandingRows(pin.state);
    for (Layer layer : pin.state.layers()) {
      RowSource source = layer.source();
      RoaringBitmap rows = source.corrections(layer.rows(), wanted);
      IntFunction<Event> events = source.events(rows.getCardinality(), patients);
      for (int row : rows) {
        String id = standing.stands(source, row) ? source.id(row) : "";
        if (id.isEmpty() || !wanted.test(id)) {
          continue;
        }
        if (standing.isStored(source, row)) {
          stored.accept(new Row(events.apply(row), source, row));
        } else {
          waiting.accept(id);
        }
      }
    }
  }

  @Override
  @Decided
  public void close() {
    copiedIds.close();
    pin.close();
  }

  private int sizeOf(RowSource source) {
    return Objects.requireNonNull(sizes.get(source));
  }

  /** Finds rows by id. For one thread, and some thousands of ids. */
  public final class Finder implements AutoCloseable {
    private final IdLookup lookup = new IdLookup(pin.state.segmentFiles());
    private final StandingRows standing = new StandingRows(pin.state);
    private final Map<Segment, CopiedIds.Copy> copies = new HashMap<>();
    private Optional<Row> found = Optional.empty();

    @Decided
    public Optional<Row> find(String id) {
      found = Optional.empty();
      search(id, Among.STANDING, standing::isStored, (source, row) -> note(source, row, id));
      return found;
    }

    /** The id's highest revision that was removed at a stamp, unless a purge has taken it. */
    @Decided
    public Optional<Row> findRemovedAt(long stamp, String id) {
      return findAll(id, Among.ALL, (source, row) -> standing.isKeptSince(stamp, source, row))
          .stream()
          .max(Comparator.comparingLong(row -> row.event.revision()));
    }

    /** Likewise, but also one that only some replicas still have, as release 0.6 found it. */
    public Optional<Row> findRemovedAtEvenIfPurged(long stamp, String id) {
      RowTest wanted =
          (source, row) ->
              standing.hasKill(source, row, kill -> kill == stamp)
                  && (!patients.isErased(source.patient(row))
                      || source.content(row).isRetraction());
      return findAll(id, Among.ALL, wanted).stream().findFirst();
    }

    /** The id's stored row, and its rows in corrections that still wait. */
    @Decided
    public List<Event> findWithWaiting(String id) {
      return findAll(id, Among.STANDING, standing::stands).stream().map(Row::event).toList();
    }

    /**
     * The id's first revision, even if a later one has taken its place. Compaction drops such a row
     * at its own pace, so another replica may lack it.
     */
    public Optional<Event> findFirstRevision(String id) {
      return findFirstRevisions(id).stream().findFirst();
    }

    /** Likewise all of them, in no order. Each load that changes a FHIR event stores another. */
    public List<Event> findFirstRevisions(String id) {
      return findAll(
              id,
              Among.ALL,
              (source, row) -> source.revision(row) == 1 && !patients.isErased(source.patient(row)))
          .stream()
          .map(Row::event)
          .filter(event -> !event.deleted())
          .toList();
    }

    private List<Row> findAll(String id, Among among, RowTest wanted) {
      List<Row> rows = new ArrayList<>();
      search(
          id,
          among,
          wanted,
          (source, row) -> rows.add(new Row(source.event(row, id, patients), source, row)));
      return rows;
    }

    private void search(String id, Among among, RowTest wanted, ObjIntConsumer<RowSource> action) {
      var key = new EventId(id);
      lookup.forEachWith(
          key.key,
          segment -> {
            Supplier<long[]> needed =
                among == Among.STANDING ? standing.entriesThatMayStand(segment) : null;
            IntPredicate test = row -> wanted.test(segment, row);
            IntConsumer take = row -> action.accept(segment, row);
            CopiedIds.Copy copy = copies.computeIfAbsent(segment, copiedIds::acquire);
            if (copy == null) {
              Segment.find(segment.idIndex, segment.ids, key, needed, test, take);
            } else {
              copy.find(key, needed, test, take);
            }
          });
      for (Layer layer : pin.state.tails()) {
        RowSource tail = layer.source();
        tail.find(
            key,
            row -> row < layer.rows() && wanted.test(tail, row),
            row -> action.accept(tail, row));
      }
    }

    private void note(RowSource source, int row, String id) {
      Row earlier = found.orElse(null);
      int order =
          earlier == null ? 1 : Long.compare(source.revision(row), earlier.event.revision());
      if (order >= 0) {
        Event event = source.event(row, id, patients);
        found = Optional.of(new Row(event, source, row, order == 0 ? earlier : null));
      }
    }

    @Override
    @Decided
    public void close() {
      copies.values().forEach(CopiedIds.Copy::close);
      lookup.close();
    }
  }

  /** Rows by a key, in a few bytes each. One thread fills it, and then any may read it. */
  public final class Index {
    private final List<RowSource> sources = new ArrayList<>();
    private final IntArrayList numbers = new IntArrayList();

    /** For each key the place of its last row, and for each row that of the one before, or -1. */
    private final LongIntHashMap lasts = new LongIntHashMap();

    private final IntArrayList earlier = new IntArrayList();

    public void put(long key, Row row) {
      earlier.add(lasts.getOrDefault(key, -1));
      lasts.put(key, numbers.size());
      sources.add(row.source);
      numbers.add(row.number);
    }

    public List<Row> get(long key) {
      List<Row> rows = new ArrayList<>(0);
      for (int place = lasts.getOrDefault(key, -1); place >= 0; place = earlier.get(place)) {
        rows.add(rowAt(place));
      }
      return rows;
    }

    public void forEach(Consumer<Row> action) {
      for (int place = 0; place < numbers.size(); place++) {
        action.accept(rowAt(place));
      }
    }

    public int size() {
      return numbers.size();
    }

    private Row rowAt(int place) {
      RowSource source = sources.get(place);
      return new Row(source.event(numbers.get(place), patients), source, numbers.get(place));
    }
  }

  /** A set of rows, in one bit for each row of the layers that it touches. */
  public final class Marks {
    private final Map<RowSource, AtomicLongArray> bits = new ConcurrentHashMap<>();

    /**
     * Returns whether the row is new to the set. Its twins come with it, since rows are removed by
     * id, and one that went would take the others along.
     */
    @Decided
    public boolean add(Row row) {
      if (row.twin != null) {
        add(row.twin);
      }
      AtomicLongArray words = wordsOf(row.source);
      long bit = 1L << row.number;
      return (words.getAndAccumulate(row.number / Long.SIZE, bit, (a, b) -> a | b) & bit) == 0;
    }

    public boolean contains(Row row) {
      return has(row.source, row.number);
    }

    boolean isEmpty() {
      return bits.isEmpty();
    }

    public void addAll(Marks other) {
      other.bits.forEach(
          (source, words) -> {
            AtomicLongArray own = wordsOf(source);
            for (int word = 0; word < words.length(); word++) {
              own.accumulateAndGet(word, words.get(word), (a, b) -> a | b);
            }
          });
    }

    /** Passes on the rows that are in this set and not in the other. */
    public void forEachNotIn(Marks other, Consumer<Row> action) {
      bits.forEach(
          (source, words) -> {
            for (int word = 0; word < words.length(); word++) {
              for (long left = words.get(word); left != 0; left &= left - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(left);
                if (!other.has(source, row)) {
                  action.accept(new Row(source.event(row, patients), source, row));
                }
              }
            }
          });
    }

    RoaringBitmap rowsIn(RowSource source) {
      AtomicLongArray words = bits.getOrDefault(source, new AtomicLongArray(0));
      return BitSetUtil.bitmapOf(
          IntStream.range(0, words.length()).mapToLong(words::get).toArray());
    }

    private AtomicLongArray wordsOf(RowSource source) {
      return bits.computeIfAbsent(
          source, _ -> new AtomicLongArray(Math.ceilDiv(sizeOf(source), Long.SIZE)));
    }

    private boolean has(RowSource source, int row) {
      AtomicLongArray words = bits.get(source);
      return words != null && (words.get(row / Long.SIZE) & 1L << row) != 0;
    }
  }
}
