package org.halvern.ledger.state;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Optional;
import org.halvern.ledger.wire.Pact;

/** The pact that is in force, if any, and the number of the last one that was ended. */
public final class PactRecord {
  private static final byte[] IN_FORCE = KeySpace.HEAD.key("pact");
  private static final byte[] ENDED = KeySpace.HEAD.key("ended pact");

  private final Store store;
  private final KnownSites sites;
  private Optional<Pact> inForce;
  private long ended;

  PactRecord(Store store, KnownSites sites) {
    this.store = store;
    this.sites = sites;
    inForce = Optional.ofNullable(store.get(IN_FORCE, Pact.parser()));
    ended = store.getLong(ENDED);
  }

  public Optional<Pact> inForce() {
    return inForce;
  }

  public long ended() {
    return ended;
  }

  public boolean isOutdated() {
    return inForce.filter(pact -> !pact.getSitesList().equals(activeSites())).isPresent();
  }

  void make(Pact draft, long epochStart) {
    if (inForce.isEmpty()) {
      long number = Longs.max(ended, draft.getNumber(), epochStart) + 1;
      Pact pact = draft.toBuilder().setNumber(number).addAllSites(activeSites()).build();
      store.put(IN_FORCE, pact);
      inForce = Optional.of(pact);
    }
  }

  void end(long number) {
    if (inForce.filter(pact -> pact.getNumber() == number).isPresent()) {
      store.delete(IN_FORCE);
      store.putLong(ENDED, number);
      inForce = Optional.empty();
      ended = number;
    }
  }

  private List<String> activeSites() {
    return sites.all().stream().filter(site -> !site.retired).map(site -> site.name).toList();
  }
}
