import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.halvern.match.bounds.Bounds;
import org.halvern.match.bounds.Judge;
import org.halvern.match.plan.Plan;
import org.halvern.match.time.Runs;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.PieceCodec;
import org.halvern.model.Timelines;

/** The yardstick: in one round, every site sends every instant of every selector. */
final class Lossless {
  private static final int SLICE_PATIENTS = 8192;

  private record Range(String site, Timelines timelines, int from, int to) {}

  @SuppressWarnings("ArrayRecordComponent") // never compared
  private record Summary(byte[] bytes, int from, int to, Summary next) {}

  private final LocalSites sites;
  private final Plan plan;
  private final Cost cost = new Cost();
  private final LongAdder bytes = new LongAdder();
  private final LongAdder instants = new LongAdder();
  private final AtomicReferenceArray<Summary> byPatient;

  Lossless(LocalSites sites, Plan plan) {
    this.sites = sites;
    this.plan = plan;
    byPatient = new AtomicReferenceArray<>(sites.patientCount());
  }

  Cost run(int roundTripMillis) {
    List<Range> ranges = new ArrayList<>();
    for (String site : LocalSites.NAMES) {
      Timelines timelines = sites.timelines(site);
      int count = sites.networkNumbers(site).length;
      for (int from = 0; from < count; from += SLICE_PATIENTS) {
        ranges.add(new Range(site, timelines, from, Math.min(count, from + SLICE_PATIENTS)));
      }
    }
    Cost.run(ranges.size(), cost.summaryNanos, range -> summarize(ranges.get(range)));
    Cost.travel(roundTripMillis, bytes.sum());
    LongAdder members = new LongAdder();
    Cost.run(Math.ceilDiv(byPatient.length(), SLICE_PATIENTS), cost.mergeNanos, slice -> members.add(merge(slice * SLICE_PATIENTS)));
    cost.members = members.sum();
    cost.bytes = bytes.sum();
    cost.instants = instants.sum();
    cost.rounds = 1;
    return cost;
  }

  private void summarize(Range range) {
    List<Timelines.Cursor> cursors = plan.selectors().stream()
        .map(selector -> range.timelines().select(selector).cursor(IntStream.range(range.from(), range.to()).toArray(), Timelines.Extent.ALL)).toList();
    PieceCodec codec = new PieceCodec(plan.pieceCount());
    ByteSink out = new ByteSink();
    LongArrayList times = new LongArrayList();
    Runs runs = new Runs();
    IntArrayList ends = new IntArrayList();
    for (int patient = range.from(); patient < range.to(); patient++) {
      codec.start();
      for (int selector = 0; selector < cursors.size(); selector++) {
        cursors.get(selector).read(patient, times);
        codec.write(out, selector, runs.setInstants(times.buffer, times.size()));
      }
      ends.add(out.size());
    }
    byte[] sent = out.toArray();
    int[] numbers = sites.networkNumbers(range.site());
    long headerBytes = 0;
    for (int i = 0, from = 0; i < ends.size(); from = ends.get(i++)) {
      int start = from;
      int end = ends.get(i);
      if (end > start) {
        byPatient.updateAndGet(numbers[range.from() + i], next -> new Summary(sent, start, end, next));
        headerBytes += 2;
      }
    }
    bytes.add(sent.length + headerBytes);
    instants.add(codec.instantsWritten());
  }

  private long merge(int from) {
    Runs[] selectors = new Runs[plan.selectors().size()];
    Arrays.setAll(selectors, _ -> new Runs());
    Judge judge = new Judge(plan, new Exact(selectors));
    PieceCodec codec = new PieceCodec(plan.pieceCount());
    Runs decoded = new Runs();
    Runs spare = new Runs();
    long members = 0;
    for (int patient = from; patient < Math.min(byPatient.length(), from + SLICE_PATIENTS); patient++) {
      if (byPatient.get(patient) == null) {
        continue;
      }
      for (Runs runs : selectors) {
        runs.clear();
      }
      for (Summary summary = byPatient.get(patient); summary != null; summary = summary.next()) {
        ByteSource in = new ByteSource(summary.bytes()).reset(summary.bytes(), summary.from());
        codec.start();
        while (in.position() < summary.to()) {
          selectors[codec.read(in, decoded.clear())].unite(decoded, spare);
        }
      }
      judge.judge();
      members += judge.isSureMember() ? 1 : 0;
    }
    return members;
  }

  @SuppressWarnings("ArrayRecordComponent") // never compared
  private record Exact(Runs[] selectors) implements Bounds {
    @Override
    public Runs sure(int selector) {
      return selectors[selector];
    }

    @Override
    public Runs possible(int selector) {
      return selectors[selector];
    }

    @Override
    public boolean isExact() {
      return true;
    }
  }
}
