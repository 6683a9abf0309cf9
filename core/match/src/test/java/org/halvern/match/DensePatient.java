package org.halvern.match;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Strategy;
import org.halvern.match.plan.Planner;
import org.halvern.match.plan.Unit;
import org.halvern.match.wire.Ask;
import org.halvern.match.wire.Bits;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Keys;
import org.halvern.model.Refusal;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Threshold;
import org.halvern.testkit.SiteEvent;

/**
 * A store that takes no heap. Each patient has an event every ten seconds, which a selector
 * accepts. The code "+2" has each of them 2 seconds later, and "NEVER" has none. As a program, it
 * runs each query on eight threads at once and prints the counts.
 */
record DensePatient(int events, long first) implements Timelines, Timelines.Selection {
  private static final int EVENTS = Integer.getInteger("events", 2_000_000);

  /** They are all alike. */
  private static final int PATIENTS = Integer.getInteger("patients", 1);

  /** Of each event, all with values of their own. */
  private static final int TAGS = Integer.getInteger("tags", 0);

  /** Whether they travel as cells and masks. */
  private static final boolean CELLS = Boolean.getBoolean("cells");

  public static void main(String[] queries) throws InterruptedException {
    for (String query : queries) {
      List<Thread> threads =
          Stream.generate(
                  () ->
                      Thread.ofPlatform()
                          .start(() -> System.out.println(count(query, EVENTS, CELLS))))
              .limit(8)
              .toList();
      for (Thread thread : threads) {
        thread.join();
      }
    }
  }

  /** Site a has the many events, and site b one, just after the first of those. */
  static String count(String query, int events, boolean cells) {
    MemoryNetwork network =
        new MemoryNetwork(
            IntStream.range(0, PATIENTS)
                .mapToObj(patient -> event("p" + patient, 0))
                .flatMap(event -> Stream.of(new SiteEvent("a", event), new SiteEvent("b", event)))
                .toList());
    network.stores =
        (site, _) -> site.equals("a") ? new DensePatient(events, 0) : new DensePatient(1, 3);
    network.chooser =
        (_, _, _) -> cells ? new Strategy(false, Unit.NONE, Ask.Kind.CELLS) : Strategy.DIRECT;
    try {
      var plan = MemoryNetwork.plan(ParsedQuery.parse(query), cells, Planner.Output.NONE);
      return String.valueOf(network.run(plan, Set.of()).count());
    } catch (Refusal refusal) {
      return refusal.getMessage().startsWith("one patient has") ? "refused" : refusal.toString();
    }
  }

  private static Event event(String patient, long time) {
    return new Event("e", 1, false, patient, "A", time, 70, "");
  }

  @Override
  public Selection select(Selector selector) {
    return switch (selector) {
      case Selector.Code(String code) when code.startsWith("NEVER") -> new DensePatient(0, 0);
      case Selector.Code(String code) when code.startsWith("+") ->
          new DensePatient(events, first + Integer.parseInt(code));
      default -> this;
    };
  }

  @Override
  public Selection selectDates(Selector selector) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean hasEvents(Selector selector) {
    return true;
  }

  @Override
  public Map<String, String> units(Selector selector) {
    return Map.of();
  }

  @Override
  public boolean hasCommonEvents(Selector selector, Threshold threshold) {
    return false;
  }

  @Override
  public Map<String, String> commonUnits(Selector selector, Threshold threshold) {
    return Map.of();
  }

  @Override
  public long latestTime() {
    return first + 10L * events;
  }

  /** Too few for a trial, which would only repeat the work. */
  @Override
  public long estimatedEvents() {
    return 0;
  }

  @Override
  public void markPatients(int fromPatient, int toPatient, long[] bits) {
    IntStream.range(fromPatient, toPatient).forEach(patient -> Bits.set(bits, patient));
  }

  @Override
  public void read(Batch batch, Extent extent, int limit, LongArrayList keys) {
    for (int at = 0; at < batch.patients().length; at++) {
      for (int i = 0; i < events && keys.size() <= limit; i++) {
        keys.add(Keys.of(batch.lanes()[at], first + 10L * i));
      }
    }
  }

  @Override
  public void readEvents(Batch batch, EventSink sink) {
    Details twin = Details.NONE.withRowCodes(List.of("A", "B"));
    for (int i = 0; i < events; i++) {
      long time = first + 10L * i;
      ImmutableSortedMap.Builder<String, String> tags = ImmutableSortedMap.naturalOrder();
      for (int key = 0; key < TAGS; key++) {
        tags.put("k" + key, time + "x".repeat(200));
      }
      Event span =
          event("", time)
              .with(twin.withTags(tags.buildOrThrow()).withEnd(new End(time + 1, 0, false)));
      for (int at = 0; at < batch.patients().length; at++) {
        sink.accept(batch.lanes()[at], Row.of(span, 0));
      }
    }
  }
}
