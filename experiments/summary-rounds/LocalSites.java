import com.carrotsearch.hppc.IntArrayList;
import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.halvern.model.Directory;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.Timelines;
import org.halvern.storage.BulkWriter;
import org.halvern.storage.EventStore;
import org.halvern.storage.PreparedBulk;
import org.halvern.storage.StoreOptions;
import org.halvern.synthetic.Population;

/** Sixty real stores of synthetic events in one process, kept in a folder from run to run. */
final class LocalSites implements Directory {
  static final List<String> NAMES = IntStream.rangeClosed(1, 60).mapToObj("site-%02d"::formatted).toList();
  private static final StoreOptions OPTIONS = new StoreOptions(16_000, 4_000_000, 128 << 20, false);

  private final Map<String, EventStore> stores = new ConcurrentHashMap<>();
  private final Map<String, int[]> numbers = new ConcurrentHashMap<>();
  private final Map<String, Integer> byName = new ConcurrentHashMap<>();

  LocalSites(Path folder, int patients) {
    Population population = new Population(1, NAMES, patients);
    NAMES.parallelStream().forEach(site -> stores.put(site, open(folder.resolve(site), site, population)));
    for (String site : NAMES) {
      IntArrayList known = new IntArrayList();
      for (int local = 0; local < stores.get(site).patients().size(); local++) {
        known.add(byName.computeIfAbsent(stores.get(site).patients().nameOf(local), _ -> byName.size()));
      }
      numbers.put(site, known.toArray());
    }
  }

  private static EventStore open(Path folder, String site, Population population) {
    Path saved = folder.resolve("saved");
    if (Files.exists(saved)) {
      return EventStore.open(folder.resolve("work"), saved, OPTIONS);
    }
    EventStore store = EventStore.create(folder.resolve("work"), OPTIONS);
    Map<String, Integer> locals = new ConcurrentHashMap<>();
    AtomicInteger next = new AtomicInteger();
    Path bulk = folder.resolve("bulk");
    try (BulkWriter writer = new BulkWriter(bulk, names -> names.stream().mapToInt(name -> locals.computeIfAbsent(name, _ -> next.getAndIncrement())).toArray(), OPTIONS)) {
      population.write(site, 0, population.patients(), writer::add);
      writer.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try (PreparedBulk prepared = store.prepare(bulk)) {
      store.adopt(1, prepared);
    }
    store.checkpoint(saved);
    return store;
  }

  Timelines timelines(String site) {
    return stores.get(site).view(1, List.of());
  }

  Snapshot snapshot() {
    ImmutableSortedMap.Builder<String, SiteVersion> versions = ImmutableSortedMap.naturalOrder();
    numbers.forEach((site, known) -> versions.put(site, new SiteVersion(1, 1, 0, List.of(), known.length)));
    return new Snapshot("1", 1, versions.buildOrThrow(), 0);
  }

  @Override
  public int patientCount() {
    return byName.size();
  }

  @Override
  public int[] networkNumbers(String site) {
    return numbers.get(site);
  }

  @Override
  public String name(int networkNumber) {
    throw new UnsupportedOperationException("the experiment only counts");
  }
}
