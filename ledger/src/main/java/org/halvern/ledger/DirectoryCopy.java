package org.halvern.ledger;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.halvern.ledger.wire.DirectoryPage;
import org.halvern.ledger.wire.DirectoryPlace;
import org.halvern.ledger.wire.Numbers;
import org.halvern.ledger.wire.PackedNames;
import org.halvern.model.Directory;
import org.halvern.model.NameList;
import org.halvern.model.Snapshot;

/**
 * The directory up to some place. A later copy shares this one's arrays while they have room, and
 * only adds to them; so only the newest copy may be extended, by one thread.
 */
final class DirectoryCopy implements Directory {
  private record SiteNumbers(int[] numbers, int count) {
    static final SiteNumbers NONE = new SiteNumbers(new int[0], 0);
  }

  private final NameList names;
  private final int patientCount;
  private final Map<String, SiteNumbers> sites;
  private final long[] knownSomewhere;
  private final long[] shared;

  DirectoryCopy() {
    this(new NameList(), Map.of(), new long[0], new long[0]);
  }

  private DirectoryCopy(
      NameList names, Map<String, SiteNumbers> sites, long[] knownSomewhere, long[] shared) {
    this.names = names;
    this.patientCount = names.size();
    this.sites = sites;
    this.knownSomewhere = knownSomewhere;
    this.shared = shared;
  }

  @Override
  public int patientCount() {
    return patientCount;
  }

  @Override
  public int[] networkNumbers(String site) {
    return of(site).numbers();
  }

  @Override
  public long[] sharedPatients() {
    return shared;
  }

  @Override
  public String name(int networkNumber) {
    return names.get(networkNumber);
  }

  boolean covers(Snapshot snapshot) {
    return snapshot.sites().entrySet().stream()
        .allMatch(site -> of(site.getKey()).count() >= site.getValue().patientCount());
  }

  DirectoryPlace place() {
    DirectoryPlace.Builder place = DirectoryPlace.newBuilder().setNameCount(patientCount);
    sites.forEach((name, site) -> place.putPatientCounts(name, site.count()));
    return place.build();
  }

  /** This copy with the page that follows its {@link #place}. */
  DirectoryCopy plus(DirectoryPage page) {
    PackedNames.forEach(page.getNames(), names::add);
    int words = Math.ceilDiv(names.size(), Long.SIZE);
    DirectoryCopy next =
        words <= shared.length
            ? new DirectoryCopy(names, new HashMap<>(sites), knownSomewhere, shared)
            : new DirectoryCopy(
                names,
                new HashMap<>(sites),
                Arrays.copyOf(knownSomewhere, withRoom(words)),
                Arrays.copyOf(shared, withRoom(words)));
    page.getNetworkNumbersMap().forEach(next::append);
    return next;
  }

  private void append(String site, Numbers added) {
    SiteNumbers before = of(site);
    int count = before.count() + added.getNumbersCount();
    int[] numbers = before.numbers();
    if (count > numbers.length) {
      numbers = Arrays.copyOf(numbers, withRoom(count));
    }
    for (int i = 0; i < added.getNumbersCount(); i++) {
      int patient = added.getNumbers(i);
      numbers[before.count() + i] = patient;
      shared[patient >>> 6] |= knownSomewhere[patient >>> 6] & (1L << patient);
      knownSomewhere[patient >>> 6] |= 1L << patient;
    }
    sites.put(site, new SiteNumbers(numbers, count));
  }

  private SiteNumbers of(String site) {
    return sites.getOrDefault(site, SiteNumbers.NONE);
  }

  private static int withRoom(int length) {
    return length + length / 8 + 8;
  }
}
