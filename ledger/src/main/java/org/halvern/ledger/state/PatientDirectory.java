package org.halvern.ledger.state;

import java.util.HashMap;
import java.util.Map;
import org.halvern.ledger.wire.Names;
import org.halvern.ledger.wire.Numbers;
import org.halvern.ledger.wire.Range;
import org.halvern.ledger.wire.StoredRegistration;
import org.halvern.model.NameTable;
import org.halvern.model.Refusal;

/**
 * Numbers patients across the network and within each site. Look-ups are in memory; the store holds
 * only what each registration added, from which the tables are rebuilt.
 */
final class PatientDirectory {
  private static final byte[] REGISTRATION_COUNT = Table.HEAD.key("registrations");
  private static final int PAGE_BYTES = 256 << 10;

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

  /** The first page of the names in a range of network numbers. */
  Names names(Range range) {
    requireHeld(range, patients.size());
    PackedNames page = new PackedNames();
    for (int n = range.getFrom(); n < range.getTo() && page.byteCount() < PAGE_BYTES; n++) {
      page.add(patients.names().utf8(n));
    }
    return page.build();
  }

  /** The first page of the network numbers of a range of a site's local numbers. */
  Numbers networkNumbers(String site, Range range) {
    requireHeld(range, patientCount(site));
    SitePatients known = patientsOf(site);
    int count = Math.min(range.getTo() - range.getFrom(), PAGE_BYTES / Integer.BYTES);
    Numbers.Builder page = Numbers.newBuilder();
    for (int i = 0; i < count; i++) {
      page.addNumbers(known.networkNumber(range.getFrom() + i));
    }
    return page.build();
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

  private static void requireHeld(Range range, int size) {
    if (range.getFrom() < 0 || range.getFrom() >= range.getTo()) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "the range of patient numbers is empty");
    }
    if (range.getTo() > size) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this ledger node's directory is behind");
    }
  }
}
