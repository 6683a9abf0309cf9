package org.halvern.site.source;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.halvern.formats.source.MergeLink;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.halvern.storage.PatientTable;

/** What a load that has been compared does to the {@link MergeLink}s of earlier ones. */
final class StoredLinks {
  private final BatchComparison.Shared shared;
  private final LoadRequest request;
  private final Differences findings;
  private final NewestRows.Finder finder;

  /** The survivors that the links name whose Patients the load lacks. */
  private final Set<String> survivors = new HashSet<>();

  // The ids of merged records.
  private final Set<String> linked = new HashSet<>();
  private final Set<String> dropped = new HashSet<>();
  private final Set<String> withResource = new HashSet<>();

  StoredLinks(BatchComparison.Shared shared, Differences findings, NewestRows.Finder finder) {
    this.shared = shared;
    this.request = shared.request();
    this.findings = findings;
    this.finder = finder;
    shared
        .contained()
        .forEach(row -> MergeLink.in(row.event()).ifPresent(link -> note(link, stands(row))));
  }

  private void note(MergeLink link, boolean stands) {
    if (stands) {
      if (!link.survivor().isEmpty()) {
        survivors.add(link.survivor());
      }
      (link.isLink() ? linked : withResource).add(link.merged());
    } else if (link.isLink() && !request.order().successors().containsKey(link.merged())) {
      dropped.add(link.merged());
    }
  }

  /** The ids of the records that lose their last link. */
  Set<String> unlinked() {
    return Sets.difference(dropped, linked);
  }

  /** Whether a Patient that the load lacks merges the one with this stored name. */
  boolean isStillLinked(String patient) {
    return linked.contains(request.idOf(patient));
  }

  boolean lacksResourceOf(String id) {
    return withResource.contains(id) || storedResource(id).filter(this::stands).isPresent();
  }

  /** Whether it has only one of a survivor and a merged record whose events depend on that. */
  boolean joinsOneOfTwo() {
    return findings.survivors.stream().anyMatch(this::lacksResourceOf)
        || survivors.stream().anyMatch(this::hasResourceOf);
  }

  private boolean hasResourceOf(String id) {
    int patient = shared.patients().numberOf(request.patient(id));
    return (patient != PatientTable.ABSENT && findings.undatedDeaths.hasRecord(patient))
        || storedResource(id).filter(row -> !stands(row)).isPresent();
  }

  private Optional<Row> storedResource(String id) {
    String first = shared.ids().of(RowIds.ofResource("Patient", id, 0)).stored();
    return Stream.of(first, first + StoredIds.DISPLACED)
        .flatMap(slot -> finder.find(slot).stream())
        .filter(row -> request.owns(row.event()) && !ResourceVersion.of(row.event()).isDeletion())
        .findFirst();
  }

  /** A row that the load has again is overtaken too. */
  private boolean stands(Row ofPatient) {
    return !request.replaces("Patient") && !shared.overtaken().contains(ofPatient);
  }
}
