package org.halvern.ledger.state;

import java.util.HashMap;
import java.util.Map;
import org.halvern.ledger.wire.DirectoryPage;
import org.halvern.ledger.wire.DirectoryPlace;
import org.halvern.ledger.wire.Names;
import org.halvern.ledger.wire.Numbers;
import org.halvern.ledger.wire.PackedNames;
import org.halvern.ledger.wire.StoredRegistration;
import org.halvern.model.NameTable;
import org.halvern.model.Refusal;

/**
 * Numbers patients across the network and within each site. Look-ups are in memory; the store holds
 * only what each registration added, from which the tables are rebuilt.
 */
final class PatientDirectory {
  private static final byte[] REGISTRATION_COUNT = Table.HEAD.key("registrations");
  private static final int PAGE_BYTES = 512 << 10;

  private final Store store;
  private final NameTable patients = new NameTable();
  private final Map<String, SitePatients> bySite = new HashMap<>();

  PatientDirectory(Store store) {
    this.store = store;
    store.forEach(Table.REGISTRATIONS, StoredRegistration.parser(), this::replay);
  }

  int patientCount() {
    return patients.size();
  }

  int patientCount(String site) {
    SitePatients known = bySite.get(site);
    return known == null ? 0 : known.size();
  }

  Numbers register(String site, Names names) {
    if (!PackedNames.isWellFormed(names)) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "the names' lengths do not add up to their bytes");
    }
    SitePatients known = patientsOf(site);
    int knownBefore = known.size();
    PackedNames newNames = new PackedNames();
    // Two passes, because each then waits on one table's cache misses, and those overlap.
    int[] networkNumbers = new int[names.getLengthsCount()];
    int[] next = {0};
    PackedNames.forEach(
        names,
        (utf8, offset, length) -> {
          int before = patients.size();
          networkNumbers[next[0]++] = patients.intern(utf8, offset, length);
          if (patients.size() > before) {
            newNames.add(utf8, offset, length);
          }
        });
    Numbers.Builder localNumbers = Numbers.newBuilder();
    for (int networkNumber : networkNumbers) {
      localNumbers.addNumbers(known.intern(networkNumber));
    }
    if (known.size() > knownBefore) {
      StoredRegistration.Builder added =
          StoredRegistration.newBuilder().setSite(site).setNewNames(newNames.build());
      for (int local = knownBefore; local < known.size(); local++) {
        added.addNetworkNumbers(known.networkNumber(local));
      }
      long count = store.getLong(REGISTRATION_COUNT);
      store.put(Table.REGISTRATIONS.key(count), added.build());
      store.putLong(REGISTRATION_COUNT, count + 1);
    }
    return localNumbers.build();
  }

  /** About a megabyte of what follows the place; nothing if this replica is behind it. */
  DirectoryPage after(DirectoryPlace place) {
    PackedNames names = new PackedNames();
    int named = Math.max(0, place.getNameCount());
    while (named < patients.size() && names.byteCount() < PAGE_BYTES) {
      names.add(patients.names().utf8(named++));
    }
    DirectoryPage.Builder page = DirectoryPage.newBuilder().setNames(names.build());
    int room = PAGE_BYTES / Integer.BYTES;
    for (Map.Entry<String, SitePatients> site : bySite.entrySet()) {
      SitePatients known = site.getValue();
      Numbers.Builder numbers = Numbers.newBuilder();
      int local = Math.max(0, place.getPatientCountsOrDefault(site.getKey(), 0));
      for (; room > 0 && local < known.size() && known.networkNumber(local) < named; room--) {
        numbers.addNumbers(known.networkNumber(local++));
      }
      if (numbers.getNumbersCount() > 0) {
        page.putNetworkNumbers(site.getKey(), numbers.build());
      }
    }
    return page.setMore(named < patients.size() || room == 0).build();
  }

  private void replay(StoredRegistration registration) {
    PackedNames.forEach(registration.getNewNames(), patients::intern);
    SitePatients known = patientsOf(registration.getSite());
    for (int i = 0; i < registration.getNetworkNumbersCount(); i++) {
      known.intern(registration.getNetworkNumbers(i));
    }
  }

  private SitePatients patientsOf(String site) {
    return bySite.computeIfAbsent(site, _ -> new SitePatients());
  }
}
