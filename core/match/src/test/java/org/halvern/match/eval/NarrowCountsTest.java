package org.halvern.match.eval;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.halvern.match.plan.Leaf;
import org.halvern.match.plan.Op;
import org.halvern.model.Keys;
import org.halvern.model.Times;
import org.halvern.model.query.Guard;
import org.junit.jupiter.api.Test;

class NarrowCountsTest {
  private record Row(int lane, long start, long end, long key, long visit) {}

  @Test
  void scansAndTreesCountWhatBruteForceDoes() {
    int givenUp = 0;
    for (int seed = 0; seed < 400; seed++) {
      givenUp += isLeftToTrees(new Random(seed)) ? 1 : 0;
    }
    assertThat(givenUp).isBetween(10, 200);
  }

  @Test
  void aSlidingWindowCountsTheKeysThatAScanDoes() {
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      try (Scratch scratch = Scratch.borrow()) {
        Rows among = build(atThreeSites(rows(random, 30)), scratch);
        Rows steps = build(atThreeSites(rows(random, 30)), scratch);
        List<Column> window =
            List.of(
                new Column(steps.starts, random.nextInt(-60, 10), true),
                new Column(steps.starts, random.nextInt(-10, 60), true));
        var test =
            new Op.NarrowCount(
                0,
                List.of(Op.Limit.of(0, false, false), Op.Limit.of(1, false, true)),
                random.nextInt(1, 5),
                List.of(Guard.Where.values()).get(seed % Guard.Where.values().length),
                Leaf.Key.CODE);
        long[] keys = among.keys == null || random.nextBoolean() ? among.starts : among.keys;
        long[] slid =
            requireNonNull(
                new KeyCounts(among, keys, test.where(), scratch)
                    .test(test, steps, window, scratch));
        assertThat(WindowScan.test(test, steps, among, window, keys, scratch))
            .as("seed %s", seed)
            .startsWith(Arrays.copyOf(slid, steps.size));
      }
    }
  }

  @Test
  void aSlidingBoxHoldsTheRowsWithinItsLimitsByAnyDatings() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      try (Scratch scratch = Scratch.borrow()) {
        Rows among = dated(random, scratch);
        Rows steps = dated(random, scratch);
        List<Op.Limit> limits = new ArrayList<>();
        List<Column> times = new ArrayList<>();
        for (int left = random.nextInt(5); left > 0; left--) {
          limits.add(Op.Limit.of(times.size(), random.nextBoolean(), random.nextBoolean()));
          boolean fromEnd = random.nextBoolean();
          long[] datings = new long[steps.size];
          Arrays.setAll(datings, row -> fromEnd ? steps.endDating(row) : steps.startDating(row));
          times.add(
              new Column(
                  fromEnd ? steps.endsOrStarts() : steps.starts,
                  random.nextInt(-30, 30),
                  false,
                  datings));
        }
        int[] inBox = new int[among.size];
        var box = new SlidingBox(among, limits, times, (row, sign) -> inBox[row] += sign, scratch);
        boolean isDone =
            box.visit(
                steps,
                among.size,
                step ->
                    assertThat(inBox)
                        .isEqualTo(
                            IntStream.range(0, among.size)
                                .map(
                                    row -> isWithin(among, row, limits, times, steps, step) ? 1 : 0)
                                .toArray()));
        assertThat(isDone).isTrue();
      }
    }
  }

  private static boolean isWithin(
      Rows among, int row, List<Op.Limit> limits, List<Column> times, Rows steps, int step) {
    boolean isWithin = Keys.lane(among.starts[row]) == Keys.lane(steps.starts[step]);
    for (Op.Limit limit : limits) {
      long edge = limit.ofEnd() ? among.endsOrStarts()[row] : among.starts[row];
      long dating = limit.ofEnd() ? among.endDating(row) : among.startDating(row);
      Column time = times.get(limit.time());
      isWithin &=
          limit.high()
              ? Datings.inOrder(edge, dating, time.get(step), time.dating(step))
              : Datings.inOrder(time.get(step), time.dating(step), edge, dating);
    }
    return isWithin;
  }

  /** Their clocks lie a few seconds from their instants, so that the two orders differ. */
  private static Rows dated(Random random, Scratch scratch) {
    var builder = new RowsBuilder(scratch);
    for (Row row : rows(random, 60)) {
      long ofEnd =
          random.nextBoolean()
              ? Datings.of(Datings.TIMED, 0, random.nextInt(-9, 9))
              : Datings.of(Datings.DATE_END, Times.SECONDS_PER_DAY, random.nextInt(-9, 9));
      builder.add(
          Keys.of(row.lane, row.start),
          Keys.of(row.lane, row.end),
          0,
          0,
          Datings.ofRow(Datings.of(Datings.TIMED, 0, random.nextInt(-9, 9)), ofEnd));
    }
    return builder.build();
  }

  private static List<Row> atThreeSites(List<Row> rows) {
    return rows.stream()
        .map(
            row ->
                new Row(
                    row.lane,
                    row.start,
                    row.end,
                    row.key,
                    RowOrigins.of((int) row.visit / 10, row.visit % 3)))
        .toList();
  }

  private static boolean isLeftToTrees(Random random) {
    int most = List.of(3, 30, 600).get(random.nextInt(3));
    List<Row> counted = rows(random, most);
    try (Scratch scratch = Scratch.borrow()) {
      Rows among = build(counted, scratch);
      Rows steps = build(rows(random, most), scratch);
      List<Op.Limit> limits = new ArrayList<>();
      List<Column> times = new ArrayList<>();
      for (int left = random.nextInt(5); left > 0; left--) {
        boolean high = random.nextBoolean();
        limits.add(Op.Limit.of(times.size(), random.nextBoolean(), high));
        long offset = (high ? 1L : -1L) * random.nextInt(-5, 60);
        times.add(
            new Column(random.nextBoolean() ? steps.starts : steps.endsOrStarts(), offset, false));
      }
      var test =
          new Op.NarrowCount(
              0,
              limits,
              List.of(1, 2, 5, 40).get(random.nextInt(4)),
              random.nextBoolean() ? Guard.Where.ANYWHERE : Guard.Where.SAME_VISIT,
              List.of(Leaf.Key.NONE, Leaf.Key.EVENT, Leaf.Key.CODE).get(random.nextInt(3)));
      long[] passes = new NarrowCounts(among, false, test, scratch).test(steps, times::get);
      for (int step = 0; step < steps.size; step++) {
        assertThat(passes[step] == 1)
            .isEqualTo(count(test, counted, steps, step, times) >= test.atLeast());
      }
      return WindowScan.test(test, steps, among, times, null, scratch) == null;
    }
  }

  private static long count(
      Op.NarrowCount test, List<Row> counted, Rows steps, int step, List<Column> times) {
    List<Long> keys = new ArrayList<>();
    for (Row row : counted) {
      boolean counts =
          row.lane == Keys.lane(steps.starts[step])
              && (test.where() == Guard.Where.ANYWHERE
                  || (row.visit != 0 && row.visit == RowOrigins.visit(steps, step)));
      for (Op.Limit limit : test.limits()) {
        long beyond =
            Keys.of(row.lane, limit.ofEnd() ? row.end : row.start)
                - times.get(limit.time()).get(step);
        counts &= limit.high() ? beyond <= 0 : beyond >= 0;
      }
      if (counts) {
        keys.add(test.key() == Leaf.Key.CODE ? row.key : row.start);
      }
    }
    return test.key() == Leaf.Key.EVENT ? keys.size() : keys.stream().distinct().count();
  }

  private static List<Row> rows(Random random, int most) {
    return IntStream.range(0, random.nextInt(most / 3, most + 1))
        .mapToObj(
            _ -> {
              long start = random.nextInt(-50, 50);
              return new Row(
                  random.nextInt(2),
                  start,
                  start + random.nextInt(-2, 20),
                  random.nextInt(6),
                  random.nextInt(30));
            })
        .toList();
  }

  private static Rows build(List<Row> rows, Scratch scratch) {
    var builder = new RowsBuilder(scratch);
    rows.forEach(
        row ->
            builder.add(
                Keys.of(row.lane, row.start), Keys.of(row.lane, row.end), row.key, row.visit, 0));
    return builder.build();
  }
}
