package org.halvern.match.wire;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntIntHashMap;
import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.halvern.match.plan.Blur;
import org.halvern.match.plan.Leaf;
import org.halvern.match.plan.Op;
import org.halvern.match.plan.Program;
import org.halvern.match.plan.Thinning;
import org.halvern.match.plan.Unit;
import org.halvern.match.plan.Use;
import org.halvern.model.query.Range;
import org.jspecify.annotations.Nullable;

/**
 * What the records hold that answer one {@link Ask} about one unit. Both ends work it out alike.
 */
public final class Form {

  /**
   * One list of a summary, which serves one or more uses.
   *
   * @param rows the operator that gives it at a site, or {@link Unit#NONE} if all has been sent
   * @param margin see {@link Use}
   * @param window the offsets from the focus that are sent
   */
  public record Channel(
      int rows, int leafNumber, Leaf leaf, Range window, Range margin, Thinning thinning) {
    private Channel and(Channel other) {
      return new Channel(
          rows,
          leafNumber,
          leaf,
          window.hull(other.window),
          margin.hull(other.margin),
          thinning.and(other.thinning));
    }
  }

  /**
   * The anchor's own instants must not be widened by another use: outside the focus, the rest is
   * lacking.
   */
  private record Source(int filtered, int sent, boolean isAnchor) {}

  /** The instants that a record's stretches cover, each with {@code reach} seconds after it. */
  public record Stretches(int rows, long reach) {}

  public final Ask ask;
  public final List<Channel> channels = new ArrayList<>();
  public final @Nullable Stretches stretches;

  /** The size of a blurred time's cell as a power of 2, or 0 if times are exact. */
  public final int cellShift;

  /** What a site reads for it. */
  public final List<Op.Select> reads;

  /** A site that holds none of these for a patient has nothing to say. */
  public final BitSet selectors = new BitSet();

  private final Supplier<Blur> blur;
  private final IntIntHashMap channelsByUse = new IntIntHashMap();
  private final Map<Integer, Range> windowsByLeaf = new HashMap<>();

  Form(Program program, Unit unit, Ask ask) {
    this.ask = ask;
    cellShift =
        switch (ask.kind()) {
          case COARSE -> unit.cellShift();
          case LEAD -> unit.anchors().get(ask.anchor()).cellShift();
          default -> 0;
        };
    int window =
        ask.anchor() == Unit.NONE || ask.kind() == Ask.Kind.LEAD
            ? Unit.NONE
            : unit.anchors().get(ask.anchor()).window();
    stretches =
        switch (ask.kind()) {
          case CHECK -> new Stretches(requireNonNull(unit.witness()).rivals(), 0);
          case STRETCHES -> {
            Unit.Locality locality = requireNonNull(unit.locality());
            yield new Stretches(locality.active(), locality.reach());
          }
          case ALONE, LEAD, COARSE, INTERLEAVED, EARLY, SAMPLE, EXACT -> null;
        };
    List<Integer> roots =
        switch (ask.kind()) {
          case ALONE, CHECK -> List.of();
          case LEAD -> leading(unit.anchors().get(ask.anchor()));
          case EARLY -> Stream.concat(unit.roots().stream(), Stream.of(unit.horizon())).toList();
          case COARSE, STRETCHES, INTERLEAVED, SAMPLE, EXACT -> unit.roots();
        };
    blur = Suppliers.memoize(() -> new Blur(program, roots, cellShift));
    boolean local = ask.kind() == Ask.Kind.STRETCHES || ask.kind() == Ask.Kind.INTERLEAVED;
    Map<Source, Integer> numbers = new HashMap<>();
    for (Op.Select select : program.selectsUnder(roots)) {
      Use use = program.uses().get(select.use());
      Channel wanted =
          new Channel(
              switch (ask.kind()) {
                case EARLY -> use.early();
                case STRETCHES -> use.local();
                case INTERLEAVED -> use.local() == use.filtered() ? Unit.NONE : use.filtered();
                default -> use.filtered();
              },
              select.leaf(),
              program.leafOf(select),
              ask.kind() == Ask.Kind.SAMPLE
                  ? use.margin()
                  : window == Unit.NONE ? Range.ALWAYS : use.windows().get(window),
              use.margin(),
              use.thinning());
      int number =
          numbers.computeIfAbsent(
              new Source(
                  use.filtered(),
                  local ? use.local() : wanted.rows(),
                  wanted.window().equals(Range.AT)),
              _ -> channels.size());
      if (number == channels.size()) {
        channels.add(wanted);
      }
      channels.set(number, channels.get(number).and(wanted));
      channelsByUse.put(select.use(), number);
      windowsByLeaf.merge(select.leaf(), wanted.window(), Range::hull);
      if (!wanted.leaf().isPlain()) {
        // A site chooses such rows by their plain instants, so it needs those as widely.
        program.selectsUnder(List.of(use.filtered())).stream()
            .filter(plain -> program.leafOf(plain).selector() == wanted.leaf().selector())
            .forEach(plain -> windowsByLeaf.merge(plain.leaf(), wanted.window(), Range::hull));
      }
    }
    List<Integer> read = new ArrayList<>(ask.kind() == Ask.Kind.ALONE ? unit.roots() : List.of());
    channels.stream().map(Channel::rows).filter(rows -> rows != Unit.NONE).forEach(read::add);
    if (stretches != null) {
      read.add(stretches.rows());
    }
    reads = program.selectsUnder(read);
    reads.forEach(select -> selectors.set(program.leafOf(select).selector()));
  }

  private static List<Integer> leading(Unit.Anchor anchor) {
    return anchor.sure() == Unit.NONE
        ? List.of(anchor.places())
        : List.of(anchor.places(), anchor.sure());
  }

  /** What the merge works out of it, if its times are blurred. */
  public Blur blur() {
    return blur.get();
  }

  /** The offsets from the focus outside which a leaf's rows have no bearing on the summary. */
  public Range windowOf(int leaf) {
    return windowsByLeaf.getOrDefault(leaf, ask.kind() == Ask.Kind.CHECK ? Range.AT : Range.ALWAYS);
  }

  /** Or {@link Unit#NONE} if this form does not serve it. */
  public int channelOf(Op.Select select) {
    return channelsByUse.getOrDefault(select.use(), Unit.NONE);
  }

  /** How many bits of an entry name its channel. */
  public int channelBits() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, channels.size() - 1));
  }
}
