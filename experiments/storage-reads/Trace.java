import com.carrotsearch.hppc.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.halvern.match.wire.RecordCodec;
import org.halvern.match.wire.Slice;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;

/** Records the calls that one query makes to the stores of some sites, for {@link Replay}. For one thread. */
public final class Trace {
  static final List<String> SITES = List.of("site-01", "site-02", "site-03");

  static final int REPLICAS = 3;

  enum Call { VIEW, SELECTOR, SELECT, ESTIMATE, MARK, READ, HAS, UNITS, LATEST, REQUEST }

  public record Boxed(Selector selector) {}

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final DataOutputStream out = new DataOutputStream(bytes);
  private final Map<Selector, Integer> selectors = new IdentityHashMap<>();
  private int selections;

  void save(Path folder, String group, String shape, double weight) {
    try {
      Files.write(folder.resolve("%s_%s_%f_%s".formatted(group, shape, weight, UUID.randomUUID())), bytes.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(Call call, int... numbers) {
    try {
      out.writeInt(call.ordinal());
      out.writeInt(numbers.length);
      for (int number : numbers) {
        out.writeInt(number);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(Call call, Slice encoded) {
    write(call, java.util.stream.IntStream.range(encoded.from(), encoded.to()).map(at -> encoded.array()[at]).toArray());
  }

  private int numberOf(Selector selector) {
    if (!selectors.containsKey(selector)) {
      selectors.put(selector, selectors.size());
      write(Call.SELECTOR, RecordCodec.encode(new Boxed(selector)));
    }
    return selectors.get(selector);
  }

  Timelines around(String site, int replica, Slice request, Timelines view) {
    if (!SITES.contains(site)) {
      return view;
    }
    write(Call.VIEW, SITES.indexOf(site) * REPLICAS + replica);
    write(Call.REQUEST, request);
    return new Timelines() {
      public Selection select(Selector selector) {
        write(Call.SELECT, numberOf(selector), 0);
        return around(view.select(selector));
      }

      public Selection selectDates(Selector selector) {
        write(Call.SELECT, numberOf(selector), 1);
        return around(view.selectDates(selector));
      }

      public boolean hasEvents(Selector selector) {
        write(Call.HAS, numberOf(selector));
        return view.hasEvents(selector);
      }

      public Map<String, String> units(Selector selector) {
        write(Call.UNITS, numberOf(selector));
        return view.units(selector);
      }

      public boolean hasCommonEvents(Selector selector, Threshold threshold) {
        return view.hasCommonEvents(selector, threshold);
      }

      public Map<String, String> commonUnits(Selector selector, Threshold threshold) {
        return view.commonUnits(selector, threshold);
      }

      public long latestTime() {
        write(Call.LATEST);
        return view.latestTime();
      }
    };
  }

  private Timelines.Selection around(Timelines.Selection selection) {
    int number = selections++;
    return new Timelines.Selection() {
      public long estimatedEvents() {
        write(Call.ESTIMATE, number);
        return selection.estimatedEvents();
      }

      public void markPatients(int from, int to, long[] bits) {
        write(Call.MARK, number, from, to);
        selection.markPatients(from, to, bits);
      }

      public void read(Timelines.Batch batch, Timelines.Extent extent, int limit, LongArrayList keys) {
        int[] numbers = java.util.Arrays.copyOf(batch.patients(), batch.patients().length + 3);
        System.arraycopy(new int[] {number, extent.ordinal(), limit}, 0, numbers, batch.patients().length, 3);
        write(Call.READ, numbers);
        selection.read(batch, extent, limit, keys);
      }

      public void readEvents(Timelines.Batch batch, Timelines.EventSink sink) {
        selection.readEvents(batch, sink);
      }
    };
  }
}
