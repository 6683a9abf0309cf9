package org.halvern.cli.cases;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.cli.Run;
import org.halvern.model.Event;
import org.halvern.node.Deadline;
import org.jspecify.annotations.NullMarked;

/** Reads the network as a user does, and holds it to an {@link IdentityOracle}. */
@NullMarked
final class Inspector {
  record Stored(String site, Event event) {
    int number() {
      return Happening.numberOf(event);
    }
  }

  private final HiddenWorld world;
  private final Hospitals sites;
  private final IdentityOracle oracle;
  private final Map<String, Integer> ownersOfIds = new HashMap<>();

  Inspector(HiddenWorld world, Hospitals sites, IdentityOracle oracle) {
    this.world = world;
    this.sites = sites;
    this.oracle = oracle;
  }

  List<Stored> export() {
    List<Stored> all = new ArrayList<>();
    for (String site : sites.names()) {
      sites.events(site).forEach(event -> all.add(new Stored(site, event)));
    }
    return all;
  }

  /** Returns the export that it has checked. */
  List<Stored> check() {
    List<Stored> export = export();
    Multiset<Fact> found = HashMultiset.create();
    Set<String> visible = new TreeSet<>();
    for (Stored stored : export) {
      Event event = stored.event();
      int owner = ownersOfIds.computeIfAbsent(stored.site() + event.id(), _ -> stored.number());
      require(
          owner == stored.number(), "the id " + event.id() + " has passed to " + Fact.of(event));
      require(!oracle.erased.contains(event.patient()), "erased, but stored: " + Fact.of(event));
      visible.add(event.patient());
      if (oracle.judges(stored.number())) {
        found.add(Fact.of(event));
      }
    }
    Multiset<Fact> expected = HashMultiset.create(oracle.expected());
    require(
        found.equals(expected),
        "missing %s, surplus %s"
            .formatted(
                Multisets.difference(expected, found), Multisets.difference(found, expected)));
    visible.removeAll(oracle.hidden);
    Set<String> listed = new TreeSet<>();
    sites
        .run("query", "--members", "--json", "\"*\"")
        .succeeded()
        .json()
        .path("members")
        .forEach(member -> listed.add(member.asText()));
    require(Collections.disjoint(listed, oracle.hidden), "withdrawn, but among " + listed);
    require(listed.equals(visible), "listed " + listed + " in place of " + visible);
    return export;
  }

  /** An export that meets an erasure may be cut off. */
  void awaitAbsence(List<String> patients) {
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    for (String site : sites.names()) {
      Run export;
      do {
        require(!deadline.passed(), "the erasure has left events at " + site);
        export = sites.run("export", "--site", site);
      } while (export.exitCode() != 0
          || export.events().stream().map(Event::patient).anyMatch(patients::contains));
    }
  }

  void require(boolean holds, String failure) {
    if (!holds) {
      throw new AssertionError(failure + " (" + world.format + ", month " + world.month + ")");
    }
  }
}
