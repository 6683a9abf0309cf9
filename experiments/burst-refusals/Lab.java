package org.halvern.gateway.flow;

import java.util.*;
import java.util.stream.*;
import org.halvern.model.ErrorCode;

public class Lab {
  static final java.util.concurrent.atomic.AtomicLong busy =
      new java.util.concurrent.atomic.AtomicLong();
  static final Traffic.Mix M = new Traffic.Mix(30, 1000, 9, 100, 0.8, 6);

  public static void main(String[] a) {
    int from = Integer.getInteger("from", 2), n = Integer.parseInt(a[0]);
    var out = System.out;
    System.setOut(new java.io.PrintStream(java.io.OutputStream.nullOutputStream()));
    for (String s : Arrays.copyOfRange(a, 1, a.length)) {
      var rs = IntStream.range(from, from + n).parallel().mapToObj(seed -> run(s, seed)).toList();
      var all = new Traffic.Results(rs.stream().flatMap(r -> r.all().stream()).toList());
      out.print("cpu " + busy.getAndSet(0) / 1000000000 + " ");
      out.printf(
          "%-8s E %s (oot %d) meanp99 %.0f | W %s (oot %d, late %d) pass %d/%d%n",
          s,
          all.everyday(),
          all.everyday().where(r -> r.refusal() == ErrorCode.OUT_OF_TIME).count(),
          rs.stream().mapToLong(r -> r.everyday().millis(.99)).average().orElse(0),
          all.wide(),
          all.wide().where(r -> r.refusal() == ErrorCode.OUT_OF_TIME).count(),
          all.wide().refused().where(r -> r.took() > 1e9).count(),
          rs.stream()
              .filter(r ->
                  r.refused().count() == 0
                      && (!s.equals("u20000")
                          || r.everyday().millis(.99) < 300 && r.wide().millis(.99) < 1500))
              .count(),
          n);
      if (Boolean.getBoolean("v"))
        all
            .everyday()
            .where(r -> r.missing() == null || s.equals("u20000") && r.took() >= 3e8)
            .all()
            .stream()
            .limit(50)
            .forEach(r ->
                out.printf(
                    "  took %d cost %.1f guess %.1f mb %d rounds %d %s%n",
                    r.took() / 1000000,
                    r.query().cost() / 1e9,
                    r.query().guessedCost() / 1e9,
                    r.query().bytes() / 1000000,
                    r.query().rounds(),
                    r.refusal()));
    }
  }

  static Traffic.Results run(String s, int seed) {
    var mix =
        switch (s.charAt(0)) {
          case 'u' -> Traffic.Mix.USUAL;
          case 'h' -> Traffic.Mix.HARSH;
          case 'c' -> Traffic.Mix.COSTLY;
          default -> M;
        };
    var t =
        s.charAt(0) == 'u' || s.charAt(0) == 'h'
            ? new Traffic(seed, mix)
            : new Traffic(
                seed, mix, new SimulatedNetwork(seed, 60, 31, 6, FlowSettings.defaults(8L << 30)));
    if (s.equals("two")) {
      t =
          new Traffic(
              seed,
              Traffic.Mix.COSTLY,
              new SimulatedNetwork(seed, 15, 7, 2, FlowSettings.defaults(8L << 30)));
      t.run(5000, 60);
      t.finish("");
      t.burst(100);
      return t.finish("");
    }
    if (s.charAt(1) == 'B') {
      t.run(20000, 60);
      t.finish("");
    }
    if (s.charAt(1) == 'b' || s.charAt(1) == 'B') t.burst(Integer.parseInt(s.substring(2)));
    else t.run(Integer.parseInt(s.substring(1)), 30);
    var res = t.finish("");
    busy.addAndGet(t.network.busyNanos());
    return res;
  }
}
