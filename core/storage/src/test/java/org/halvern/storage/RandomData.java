package org.halvern.storage;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.model.Bound;
import org.halvern.model.CodeSet;
import org.halvern.model.Details;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.Offsets;
import org.halvern.model.Times;
import org.halvern.model.query.Comparison;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Selector;
import org.halvern.model.query.Trait;

/** Events and selectors from small domains, so that ties, repeats and conflicts are common. */
final class RandomData {
  private static final List<String> UNITS = List.of("", "", "mg", "µg", "ug");
  private static final List<String> PREFIXES = List.of("", "A", "A:", "A:1", "B:", "é", "😀", "Z");
  private static final List<String> TAG_KEYS = List.of("k", "ké", "table", "table#2", "source_id");
  private static final List<String> TAG_VALUES = List.of("1", "a=b", "😀");

  /** Texts that a split into a stem and a number could confuse. */
  static final List<String> NUMBERED_VALUES =
      List.of(
          "",
          "0",
          "00",
          "01",
          "001",
          "10",
          "-1",
          "1.0",
          "1.01",
          "OMOP:",
          "OMOP:0",
          "OMOP:1",
          "OMOP:01",
          "OMOP:-1",
          "OMOP:999999999999999999",
          "OMOP:1000000000000000000",
          "OMOP:99999999999999999999",
          "\u00001",
          "١");

  private static final double[] ODD_VALUES = {
    0, -0.0, 1e-300, -1e300, Math.PI, 0.1 + 0.2, 0.3, Double.MAX_VALUE, Double.MIN_VALUE, 1L << 53
  };

  final SplittableRandom random;
  final int patients;
  private final int ids;
  private final int codes;
  private final long timeStep;
  private final long contentSeed;

  /** One event in this many has each detail; 0 for none. */
  private int detailOdds;

  private int usualRevision = 1;

  RandomData(long seed) {
    random = new SplittableRandom(seed);
    patients = pick(List.of(1, 5, 70, 400, 3000));
    ids = pick(List.of(6, 60, 600, 6000));
    codes = pick(List.of(2, 8, 200));
    timeStep = pick(List.of(1L, Times.SECONDS_PER_DAY));
    contentSeed = random.nextLong();
    detailOdds = pick(List.of(0, 2, 2, 6, 200));
  }

  /** Few codes, so that series are long. */
  RandomData(long seed, int patients) {
    random = new SplittableRandom(seed);
    this.patients = patients;
    ids = 1;
    codes = 8;
    timeStep = 1;
    contentSeed = 0;
    detailOdds = pick(List.of(0, 3, 200));
  }

  /** With many details. */
  RandomData(long seed, int patients, int ids) {
    random = new SplittableRandom(seed);
    this.patients = patients;
    this.ids = ids;
    codes = 200;
    timeStep = 1;
    contentSeed = 0;
    detailOdds = 2;
  }

  static RandomData withDetails(long seed) {
    var data = new RandomData(seed);
    data.detailOdds = 2;
    return data;
  }

  static String name(int patient) {
    return "p" + patient;
  }

  static int number(String name) {
    return Integer.parseInt(name.substring(1));
  }

  <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  List<Event> batch(int largest) {
    usualRevision += random.nextInt(8) == 0 ? 1 : 0;
    int size = random.nextInt(largest + 1);
    int oddOneOut = random.nextInt(5) == 0 ? random.nextInt(size + 1) : -1;
    return IntStream.range(0, size).mapToObj(i -> event(i == oddOneOut)).toList();
  }

  /** An id and revision fix the content, except in an odd one out, which may then conflict. */
  private Event event(boolean oddOneOut) {
    int number = random.nextInt(ids);
    String id = (number % 7 == 0 ? "long-ïd-" : "e") + number;
    long revision = Math.max(1, usualRevision + random.nextInt(-2, 3));
    var content =
        new SplittableRandom(
            oddOneOut ? random.nextLong() : contentSeed + number * 1000L + revision);
    if (content.nextInt(8) == 0) {
      return Event.retraction(id, revision).with(Details.NONE.withSource(has(content) ? "s" : ""));
    }
    return event(id, revision, content.nextInt(patients), content);
  }

  Event event(String id, long revision, int patient, SplittableRandom content) {
    Event plain = plainEvent(id, revision, patient, content);
    return detailOdds == 0 ? plain : plain.with(details(plain, content));
  }

  private boolean has(SplittableRandom from) {
    return detailOdds > 0 && from.nextInt(detailOdds) == 0;
  }

  private Details details(Event event, SplittableRandom from) {
    var tags = new TreeMap<String, String>();
    for (String key : TAG_KEYS) {
      if (has(from)) {
        tags.put(key, TAG_VALUES.get(from.nextInt(TAG_VALUES.size())));
      }
    }
    if (has(from)) {
      tags.put(
          TAG_KEYS.get(from.nextInt(TAG_KEYS.size())),
          NUMBERED_VALUES.get(from.nextInt(NUMBERED_VALUES.size())));
    }
    if (has(from) && contentSeed % 2 == 0) {
      tags.put(contentSeed % 4 == 0 ? "k" : "source_id", event.id().substring(1));
    }
    Bound.Kind kind =
        event.hasValue() && has(from)
            ? List.of(Bound.Kind.values()).get(from.nextInt(6))
            : Bound.Kind.EXACT;
    double upper = kind == Bound.Kind.RANGE ? Math.max(event.value(), value(from)) : 0;
    return new Details(
        has(from) ? from.nextInt(-1, 2) : 0,
        has(from),
        offset(from),
        has(from) ? end(event.time(), from) : null,
        new Bound(kind, upper),
        ImmutableSortedMap.copyOf(tags),
        has(from) ? "vïsit".repeat(from.nextInt(2)) + from.nextInt(20) : "",
        has(from) ? rowCodes(event, from) : List.of(),
        has(from) ? "s" + from.nextInt(2) : "");
  }

  private List<String> rowCodes(Event event, SplittableRandom from) {
    int others = from.nextInt(100) == 0 ? from.nextInt(60, 66) : 1;
    return Stream.concat(Stream.generate(() -> code(from)).limit(others), Stream.of(event.code()))
        .toList();
  }

  private End end(long start, SplittableRandom from) {
    long time = Math.max(start, from.nextBoolean() ? time(from) : Times.startOfDay(start + 99_999));
    boolean dateAlone = from.nextBoolean();
    return from.nextInt(5) == 0
        ? End.OPEN
        : new End(time, from.nextInt(-1, 2), dateAlone, dateAlone ? 0 : offset(from));
  }

  private int offset(SplittableRandom from) {
    return has(from) ? from.nextInt(-2, 3) * Offsets.MOST_MINUTES / 2 : 0;
  }

  private Event plainEvent(String id, long revision, int patient, SplittableRandom content) {
    return new Event(
        id,
        revision,
        false,
        name(patient),
        code(content),
        time(content),
        content.nextInt(3) == 0 ? Double.NaN : value(content),
        UNITS.get(content.nextInt(UNITS.size())));
  }

  private String code(SplittableRandom from) {
    int number = from.nextInt(1 + from.nextInt(codes));
    return List.of("A:", "B:", "A:1", "é", "😀", "\uFFFD").get(number % 6) + number / 6;
  }

  private long time(SplittableRandom from) {
    if (timeStep == 1 && from.nextInt(100) == 0) {
      return from.nextBoolean() ? Times.EARLIEST : Times.LATEST;
    }
    return from.nextInt(-20, 200) * timeStep * (timeStep == 1 && detailOdds > 0 ? 1800 : 1);
  }

  private static double value(SplittableRandom from) {
    return from.nextInt(60) == 0
        ? ODD_VALUES[from.nextInt(ODD_VALUES.length)]
        : from.nextInt(-20, 21) / (from.nextBoolean() ? 1.0 : 10.0);
  }

  Selector.Named named() {
    return random.nextInt(3) == 0
        ? new Selector.Prefix(pick(PREFIXES))
        : new Selector.Code(code(random));
  }

  private Measure measure() {
    Comparison comparison = pick(List.of(Comparison.values()));
    return switch (random.nextInt(5)) {
      case 2 ->
          new Measure.TagOrElse(
              pick(TAG_KEYS),
              pick(TAG_KEYS),
              Set.of(pick(TAG_VALUES), pick(NUMBERED_VALUES)),
              random.nextBoolean());
      case 0 -> new Measure.TagNumber(pick(TAG_KEYS), comparison, random.nextInt(3));
      case 1 -> new Measure.TagNotIn(pick(TAG_KEYS), Set.of(pick(TAG_VALUES)));
      default ->
          new Measure.Value(
              comparison,
              value(random),
              pick(List.of("", "k", "table")),
              pick(List.of(new Selector.Unit.Any(), new Selector.Unit.Exactly(pick(UNITS)))),
              random.nextBoolean());
    };
  }

  Selector selector(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(10)) {
      case 0 -> named();
      case 1 -> new Selector.AnyOf(Stream.generate(() -> selector(depth - 1)).limit(3).toList());
      case 2 -> {
        List<String> codes = Stream.generate(() -> code(random)).limit(60).toList();
        yield codes.hashCode() % 2 == 0
            ? new Selector.Codes(CodeSet.of(codes), List.of(""))
            : new Selector.AnyOf(codes.stream().<Selector>map(Selector.Code::new).toList());
      }
      case 3 -> new Selector.Except(selector(depth - 1), selector(depth - 1));
      case 4 ->
          new Selector.Dated(selector(depth - 1), time(random), time(random), random.nextBoolean());
      case 5 ->
          new Selector.Tagged(
              selector(depth - 1), pick(TAG_KEYS), Set.of(pick(TAG_VALUES), pick(NUMBERED_VALUES)));
      case 6 -> new Selector.Having(selector(depth - 1), pick(List.of(Trait.values())));
      case 7 -> new Selector.Measured(selector(depth - 1), measure());
      default ->
          new Selector.Valued(
              selector(depth - 1),
              pick(List.of(Comparison.values())),
              value(random),
              pick(
                  List.of(
                      new Selector.Unit.Any(),
                      new Selector.Unit.Any(),
                      new Selector.Unit.Exactly(pick(UNITS)),
                      new Selector.Unit.Stated(pick(UNITS)))));
    };
  }
}
