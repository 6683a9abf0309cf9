package org.halvern.match;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.carrotsearch.hppc.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.DeflaterOutputStream;
import org.halvern.match.plan.Plan;
import org.halvern.match.plan.Planner;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.match.wire.RecordCodec;
import org.halvern.match.wire.Request;
import org.halvern.match.wire.Sets;
import org.halvern.match.wire.Slice;
import org.halvern.model.CodeSet;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Probes;
import org.halvern.model.query.Selector;
import org.halvern.model.query.TimeScale;
import org.halvern.testkit.Fuzzer;
import org.halvern.testkit.QueryGenerator;
import org.halvern.testkit.SiteEvent;
import org.halvern.testkit.TimelineGenerator;
import org.halvern.testkit.TinyDomain;
import org.junit.jupiter.api.Test;

class WireTest {
  @Test
  void setsOfEveryDensityComeBack() {
    Random random = new Random(1);
    for (int trial = 0; trial < 3000; trial++) {
      int limit = 1 + random.nextInt(1 << random.nextInt(18));
      double density = Math.pow(random.nextDouble(), 1 + random.nextInt(12));
      int skipped = random.nextBoolean() ? random.nextInt(limit) : 0;
      int[] members =
          IntStream.range(0, limit)
              .filter(i -> i == 0 || (i > skipped && random.nextDouble() < density))
              .toArray();
      ByteSink out = new ByteSink();
      Sets.write(members, 0, members.length, limit, out);
      ByteSource in = out.writeUnsigned(77).slice().reader();
      IntArrayList read = new IntArrayList();
      Sets.read(in, limit, read);
      assertThat(Arrays.equals(read.toArray(), members)).as("trial %d", trial).isTrue();
      assertThat(in.readInt()).isEqualTo(77);
    }
  }

  @Test
  void numbersOfEveryLengthComeBack() {
    ByteSink out = new ByteSink();
    long[] numbers =
        IntStream.range(0, Long.SIZE)
            .mapToLong(bit -> 1L << bit)
            .flatMap(power -> LongStream.of(power, power - 1, -power))
            .toArray();
    LongStream.of(numbers).forEach(out::writeSigned);
    ByteSource in = Slice.of(out.slice().toArray()).reader();
    assertThat(LongStream.of(numbers).map(_ -> in.readSigned()).toArray()).isEqualTo(numbers);
  }

  @Test
  void aPlanComesBackEqual() {
    for (int seed = 0; seed < 100; seed++) {
      PreparedPlan plan = plan(seed);
      assertThat(PreparedPlan.read(plan.bytes).plan).isEqualTo(plan.plan);
    }
  }

  @Test
  void aPlanTooLargeForTheHeapIsRefusedAsTooCostly() throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(0); // No packed sets.
    bytes.write(1);
    try (var out = new DeflaterOutputStream(bytes)) {
      out.write(new byte[PreparedPlan.MOST_RECORD_BYTES + 1]);
    }
    assertThatThrownBy(() -> PreparedPlan.read(Slice.of(bytes.toByteArray())))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_COSTLY));
  }

  @Test
  void aDamagedPlanIsRefused() throws Exception {
    List<byte[]> plans =
        IntStream.range(0, 200)
            .mapToObj(seed -> RecordCodec.encode(plan(seed).plan).toArray())
            .toList();
    Fuzzer.of(10_000, IllegalArgumentException.class)
        .decode(plans, bytes -> RecordCodec.decode(Slice.of(bytes), Plan.class));
  }

  @Test
  void damagedRepliesFailOnlyTheirQuery() {
    List<SiteEvent> events = new TimelineGenerator(1).patients(12, List.of("a", "b"));
    Fuzzer.of(1500, RuntimeException.class)
        .run(
            random -> {
              MemoryNetwork network = new MemoryNetwork(events);
              network.chooser = MemoryNetwork.anyStrategy(random.nextInt());
              network.replies =
                  (_, reply) ->
                      random.nextInt(4) == 0
                          ? Slice.of(Fuzzer.damage(reply.toArray(), random))
                          : reply;
              network.run(plan(random.nextInt()), Set.of());
            });
  }

  @Test
  void damagedRequestsFailOnlyTheirQuery() {
    List<SiteEvent> events = new TimelineGenerator(1).patients(12, List.of("a", "b"));
    Fuzzer.of(1500, RuntimeException.class)
        .run(
            random -> {
              MemoryNetwork network = new MemoryNetwork(events);
              network.chooser = MemoryNetwork.anyStrategy(random.nextInt());
              network.received = request -> (Request) damaged(request, random);
              network.run(plan(random.nextInt()), Set.of());
            });
  }

  @Test
  void aMessageNestedPastAnyStackIsRefused() {
    byte[] head = RecordCodec.encode(new Nest(List.of())).toArray();
    byte[] deep = Arrays.copyOf(head, 100_000);
    Arrays.fill(deep, head.length - 1, deep.length, (byte) 1);
    assertThatThrownBy(() -> RecordCodec.decode(Slice.of(deep), Nest.class))
        .hasMessageContaining("nested too deeply");
  }

  /** Plans are read by the same code, and nest in the same way. */
  public record Nest(List<Nest> inner) {}

  /** Damages fields one by one, since damage to the whole would seldom get past the decoder. */
  private static Object damaged(Object value, Random random) {
    boolean hit = random.nextInt(25) == 0;
    return switch (value) {
      case null -> null;
      case Slice bytes -> hit ? Slice.of(Fuzzer.damage(bytes.toArray(), random)) : bytes;
      case Record record -> damagedFields(record, random);
      case List<?> items ->
          items.stream().skip(hit ? 1 : 0).map(item -> damaged(item, random)).toList();
      case Integer number when hit -> Integer.valueOf(number ^ (1 << random.nextInt(32)));
      case Long number when hit -> Long.valueOf(number ^ (1L << random.nextInt(64)));
      case Boolean flag when hit -> Boolean.valueOf(!flag);
      default -> value;
    };
  }

  private static Object damagedFields(Record record, Random random) {
    RecordComponent[] fields = record.getClass().getRecordComponents();
    Object[] parts = new Object[fields.length];
    try {
      for (int i = 0; i < parts.length; i++) {
        parts[i] = damaged(fields[i].getAccessor().invoke(record), random);
      }
      Class<?>[] types =
          Arrays.stream(fields).map(RecordComponent::getType).toArray(Class<?>[]::new);
      return record.getClass().getConstructor(types).newInstance(parts);
    } catch (InvocationTargetException refused) {
      throw new IllegalArgumentException(refused);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot copy " + record.getClass(), e);
    }
  }

  private static PreparedPlan plan(int seed) {
    return MemoryNetwork.plan(
        TinyDomain.parse(new QueryGenerator(seed).next()),
        seed % 2 == 0,
        List.of(Planner.Output.values()).get(Math.floorMod(seed, 3)));
  }

  @Test
  void aPackedSetTravelsOnceAndWeighsMoreOnlyWhereItIsUnpacked() {
    var ids = new CodeSet.Builder();
    LongStream.range(0, 100_000).forEach(ids::addConcept);
    CodeSet set = ids.build();
    List<String> qualifiers = IntStream.range(0, 200).mapToObj(String::valueOf).toList();
    Selector both = new Selector.Tagged(new Selector.Codes(set, qualifiers), "standard_id", set);
    Slice bytes = bytesOfPlanFor(both);
    assertThat(bytes.size()).isLessThan(110_000);
    assertThat(PreparedPlan.read(bytes).program().selectors().contains(both)).isTrue();
    assertThatThrownBy(
            () ->
                PreparedPlan.read(
                    bytesOfPlanFor(new Selector.Except(both, new Selector.Code("A")))))
        .hasMessageContaining("too many codes");
  }

  private static Slice bytesOfPlanFor(Selector selector) {
    List<Cohort> stages = List.of(new Cohort.Matching(new Pattern.Each(selector)));
    return PreparedPlan.of(
            Planner.plan(stages, TimeScale.BY_DAY, Planner.Output.NONE, Probes.NONE, _ -> 1))
        .bytes;
  }
}
