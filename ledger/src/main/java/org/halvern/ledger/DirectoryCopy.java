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
  @SuppressWarnings("ArrayRecordComponent") // never compared
  private record SiteNumbers(int[] numbers, int count) {
    static final SiteNumbers NONE = new SiteNumbers(new int[0], 0);

    SiteNumbers plus(Numbers added) {
      int total = count + added.getNumbersCount();
      int[] grown = total <= numbers.length ? numbers : Arrays.copyOf(numbers, total + total / 8);
      for (int i = count; i < total; i++) {
        grown[i] = added.getNumbers(i - count);
      }
      return new SiteNumbers(grown, total);
    }
  }

  private final NameList names;
  private final int patientCount;
  private final Map<String, SiteNumbers> sites;

  DirectoryCopy() {
    this(new NameList(), Map.of());
  }

  private DirectoryCopy(NameList names, Map<String, SiteNumbers> sites) {
    this.names = names;
    this.patientCount = names.size();
    this.sites = sites;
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
    Map<String, SiteNumbers> next = new HashMap<>(sites);
    page.getNetworkNumbersMap().forEach((site, added) -> next.put(site, of(site).plus(added)));
    return new DirectoryCopy(names, next);
  }

  private SiteNumbers of(String site) {
    return sites.getOrDefault(site, SiteNumbers.NONE);
  }
}
