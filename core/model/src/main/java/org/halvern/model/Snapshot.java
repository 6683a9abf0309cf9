package org.halvern.model;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.time.LocalDate;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A consistent cut: a version for every site, by site name.
 *
 * @param sequence its place in the ledger's total order
 * @param vocabularyVersion 0 while no vocabulary has been loaded
 * @param rules the version of the query rules that it keeps: 0 if release 0.1.0 made it, and 1 if
 *     0.2.0 did
 * @param directory the state of the ledger's directory that names its patients
 * @param date the UTC day on which it was made, unless a release up to 0.3.0 made it, or the clocks
 *     left the day in doubt
 * @param isMisdated whether that date has turned out to be ahead
 */
public record Snapshot(
    String id,
    long sequence,
    ImmutableSortedMap<String, SiteVersion> sites,
    long vocabularyVersion,
    int rules,
    Directory.Place directory,
    Optional<LocalDate> date,
    boolean isMisdated) {
  /** The rules of every snapshot that this release makes. */
  public static final int CURRENT_RULES = 2;

  public Snapshot(
      String id,
      long sequence,
      ImmutableSortedMap<String, SiteVersion> sites,
      long vocabularyVersion) {
    this(id, sequence, sites, vocabularyVersion, CURRENT_RULES);
  }

  public Snapshot(
      String id,
      long sequence,
      ImmutableSortedMap<String, SiteVersion> sites,
      long vocabularyVersion,
      int rules) {
    this(id, sequence, sites, vocabularyVersion, rules, new Directory.Place(0, 0, 0));
  }

  public Snapshot(
      String id,
      long sequence,
      ImmutableSortedMap<String, SiteVersion> sites,
      long vocabularyVersion,
      int rules,
      Directory.Place directory) {
    this(id, sequence, sites, vocabularyVersion, rules, directory, Optional.empty(), false);
  }

  /** The same cut, as if the network had only those of its sites that pass the test. */
  public Snapshot only(Predicate<String> isKept) {
    return new Snapshot(
        id,
        sequence,
        ImmutableSortedMap.copyOfSorted(Maps.filterKeys(sites, isKept::test)),
        vocabularyVersion,
        rules,
        directory,
        date,
        isMisdated);
  }

  /** The day that a query's {@code TODAY} stands for. */
  public Optional<LocalDate> today() {
    return date.filter(_ -> !isMisdated);
  }

  /** Whether some site may hold patients of whom nobody knows, so that no count has a bound. */
  public boolean hasUnknownSites() {
    return sites.values().stream().anyMatch(SiteVersion::unknown);
  }
}
