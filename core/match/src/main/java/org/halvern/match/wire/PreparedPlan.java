package org.halvern.match.wire;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.halvern.match.plan.Plan;
import org.halvern.match.plan.Program;
import org.halvern.match.plan.Unit;
import org.halvern.model.ErrorCode;
import org.halvern.model.HeapShare;
import org.halvern.model.Refusal;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Selectors;

/** A plan with its bytes, and what is worked out from it once. Safe for many threads. */
public final class PreparedPlan {
  private static final int DEFLATE_FROM_BYTES = 512;
  private static final int BYTES_PER_LISTED_CODE = 12;

  public static final int MOST_RECORD_BYTES =
      Math.clamp(HeapShare.ONE_PLAN.bytes(), 4 << 20, 128 << 20);

  private record Asked(int unit, Ask ask) {}

  public final Plan plan;
  public final Slice bytes;

  /** Before they were deflated. */
  public final int recordBytes;

  public final String digest;
  public final List<Integer> tracked;

  /** Whether its program has a filter that a site must work out before its store sees it. */
  public final boolean hasHomeFilters;

  private final Map<Asked, Form> forms = new ConcurrentHashMap<>();

  private PreparedPlan(Plan plan, Slice bytes, int recordBytes) {
    this.recordBytes = recordBytes;
    this.plan = plan;
    this.bytes = bytes;
    digest =
        Hashing.sha256()
            .hashBytes(bytes.array(), bytes.from(), bytes.size())
            .toString()
            .substring(0, 32);
    tracked = plan.tracked();
    hasHomeFilters =
        plan.program().selectors().stream()
            .anyMatch(selector -> Selectors.has(selector, Selector.AtHome.class::isInstance));
  }

  /**
   * Its bytes are its packed sets with their size, a flag that says whether the rest is deflated,
   * and then its records.
   */
  public static PreparedPlan of(Plan plan) {
    ByteSink sets = new ByteSink();
    Slice records = RecordCodec.encode(plan, new ByteSink(), sets);
    boolean deflated = records.size() >= DEFLATE_FROM_BYTES;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Slice packed = sets.slice();
    bytes.writeBytes(new ByteSink().writeUnsigned(packed.size()).slice().toArray());
    bytes.write(packed.array(), packed.from(), packed.size());
    bytes.write(deflated ? 1 : 0);
    try (var out = deflated ? new DeflaterOutputStream(bytes) : bytes) {
      out.write(records.array(), records.from(), records.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new PreparedPlan(plan, Slice.of(bytes.toByteArray()), records.size() + packed.size());
  }

  public static PreparedPlan read(Slice bytes) {
    try (InputStream in = recordsIn(bytes)) {
      byte[] records = in.readNBytes(MOST_RECORD_BYTES + 1);
      Slice sets = bytes.reader().readSized();
      checkFits(records.length + sets.size());
      Plan plan = RecordCodec.decode(Slice.of(records).reader(), sets.reader(), Plan.class);
      plan.program().checkOrder();
      long all = records.length + sets.size() + (sets.size() == 0 ? 0 : unpackedBytes(plan));
      checkFits(all);
      return new PreparedPlan(plan, Slice.of(bytes.toArray()), (int) all);
    } catch (IOException e) {
      throw new IllegalArgumentException("a damaged plan", e);
    }
  }

  private static void checkFits(long recordBytes) {
    if (recordBytes > MOST_RECORD_BYTES) {
      throw new Refusal(
          ErrorCode.TOO_COSTLY,
          "the query comes to too many codes for a node's heap of %,d MB, once UNDER is expanded. Narrow it, or give the replicas and gateways more heap"
              .formatted(HeapShare.WHOLE.bytes() >> 20));
    }
  }

  /** A store unpacks the sets beside an EXCEPT, so those weigh as lists of codes do. */
  private static long unpackedBytes(Plan plan) {
    List<Selector> roots =
        Stream.of(plan.program().selectors(), plan.probes().events(), plan.probes().units())
            .flatMap(List::stream)
            .toList();
    List<Selector> excepts =
        Selectors.partsOf(roots).stream().filter(Selector.Except.class::isInstance).toList();
    return BYTES_PER_LISTED_CODE
        * Selectors.partsOf(excepts).stream()
            .mapToLong(
                part ->
                    part instanceof Selector.Codes codes
                        ? (long) codes.set().size() * codes.qualifiers().size()
                        : 0)
            .sum();
  }

  /** About the {@link #recordBytes} that reading it would give, as far as that is allowed. */
  public static long recordBytesIn(Slice bytes) {
    try (InputStream in = recordsIn(bytes)) {
      return Math.min(
          MOST_RECORD_BYTES,
          bytes.reader().readSized().size()
              + ByteStreams.exhaust(ByteStreams.limit(in, MOST_RECORD_BYTES)));
    } catch (IOException e) {
      throw new IllegalArgumentException("a damaged plan", e);
    }
  }

  private static InputStream recordsIn(Slice bytes) {
    Slice sets = bytes.reader().readSized();
    int from = sets.from() + sets.size();
    var rest = new ByteArrayInputStream(bytes.array(), from, bytes.from() + bytes.size() - from);
    return rest.read() == 1 ? new InflaterInputStream(rest) : rest;
  }

  public Program program() {
    return plan.program();
  }

  /** That of the reports follows those of the cohort. */
  public Unit unit(int unit) {
    return unit == plan.units().size()
        ? Objects.requireNonNull(plan.extras().reporting()).unit()
        : plan.units().get(unit);
  }

  public Form form(int unit, Ask ask) {
    return forms.computeIfAbsent(new Asked(unit, ask), _ -> new Form(program(), unit(unit), ask));
  }
}
