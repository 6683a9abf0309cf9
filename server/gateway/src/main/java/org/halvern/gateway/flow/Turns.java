package org.halvern.gateway.flow;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Which queries with an answer in hand go on for a fuller one. Only some at a time may, or all that
 * waited for a site would fall upon it as it returns. Those that would otherwise be refused go
 * first, and then those with the nearest deadline.
 */
final class Turns {
  enum State {
    ASKED,
    WAITING,
    GRANTED
  }

  /** One query's wish for the sites that its answer lacks. */
  final class Claim {
    final Set<String> sites;
    State state = State.ASKED;
    private final long version;
    private final long deadline;
    private final int parts;
    private final Runnable decided;
    private boolean wouldBeRefused;
    private boolean stalled;

    Claim(Set<String> sites, Demand demand, int parts, Runnable decided) {
      this.sites = sites;
      this.parts = parts;
      this.decided = decided;
      version = demand.versionOf(sites);
      deadline = demand.deadlineNanos() - origin;
      claims.add(this);
      decideSoon();
    }

    void report(boolean wouldBeRefused, boolean stalled) {
      this.wouldBeRefused = wouldBeRefused;
      if (stalled != this.stalled) {
        this.stalled = stalled;
        decideSoon();
      }
    }

    void end() {
      claims.remove(this);
      if (state == State.GRANTED) {
        decideSoon();
      }
    }

    /** Sites that cannot serve a newer version may well have an older one. */
    private boolean holdsUp(Claim other) {
      return sites.equals(other.sites) && (!stalled || version <= other.version);
    }
  }

  private final Loop loop;
  private final int places;
  private final long origin;
  private final Set<Claim> claims = new LinkedHashSet<>();
  private boolean deciding;

  Turns(Loop loop, int places) {
    this.loop = loop;
    this.places = places;
    origin = loop.now();
  }

  /** After the events at hand, so that all who hear of a site's return have asked. */
  private void decideSoon() {
    if (!deciding) {
      deciding = true;
      loop.run(this::decide);
    }
  }

  private void decide() {
    deciding = false;
    List<Claim> granted = new ArrayList<>();
    List<Claim> open = new ArrayList<>();
    claims.forEach(claim -> (claim.state == State.GRANTED ? granted : open).add(claim));
    open.sort(
        Comparator.<Claim, Boolean>comparing(claim -> !claim.wouldBeRefused)
            .thenComparingLong(claim -> claim.deadline));
    for (Claim claim : open) {
      int ahead = granted.stream().filter(each -> each.holdsUp(claim)).mapToInt(e -> e.parts).sum();
      State state = ahead < places ? State.GRANTED : State.WAITING;
      if (state != claim.state) {
        claim.state = state;
        loop.run(claim.decided);
      }
      if (state == State.GRANTED) {
        granted.add(claim);
      }
    }
  }
}
