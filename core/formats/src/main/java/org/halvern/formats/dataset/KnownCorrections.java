package org.halvern.formats.dataset;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.source.CorrectedIds;
import org.halvern.formats.source.RowIds;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;

/** What the sites have said of their corrections by id, before a data set is read. Thread-safe. */
public final class KnownCorrections {
  public static final KnownCorrections NONE = new KnownCorrections(List.of());

  /**
   * @param namings one for each name that the source may have had there
   * @param knowsSource whether the site has had the source, or one whose place it takes
   */
  public record AtSite(CorrectedIds ids, List<StoredIds> namings, boolean knowsSource) {
    private boolean mayHave(String rowId) {
      return !ids.isEmpty()
          && namings.stream().flatMap(naming -> naming.of(rowId).all()).anyMatch(ids::mayHave);
    }
  }

  private final List<AtSite> sites;
  private final boolean isSourceKnown;

  /**
   * @param sites in the order of their numbers
   */
  public KnownCorrections(List<AtSite> sites) {
    this.sites = sites.stream().allMatch(site -> site.ids.isEmpty()) ? List.of() : sites;
    isSourceKnown = sites.stream().anyMatch(AtSite::knowsSource);
  }

  public boolean isSourceKnown() {
    return isSourceKnown;
  }

  /** Whether any site may have corrected an importer's id, or one of the former ids in it. */
  public boolean mayConcern(String rowId) {
    return sites.stream().anyMatch(site -> site.mayHave(rowId));
  }

  public boolean isEmpty() {
    return sites.isEmpty();
  }

  /** Whether there are any, and the load is dealt. */
  boolean maySpanSites() {
    return sites.size() > 1;
  }

  /** Likewise one of {@link RowIds#namesIn} an id. */
  public boolean hasName(String name) {
    return RowIds.ofFirstRelease(name).isEmpty() ? mayConcern(name) : hasFormer(name);
  }

  /** The numbers of the sites for which {@link #hasName} holds. */
  int[] sitesWith(String name) {
    return IntStream.range(0, sites.size())
        .filter(site -> new KnownCorrections(List.of(sites.get(site))).hasName(name))
        .toArray();
  }

  /** Whether any site has corrected this id of release 0.1. */
  public boolean hasFormer(String id) {
    return sites.stream().anyMatch(site -> site.ids.mayHave(id));
  }

  /**
   * Only the site that holds a correction can leave its event out, so a corrected row is dealt
   * there, and the rest of its visit with it.
   */
  void keepAtTheirSites(List<Outcome> ofPatient) {
    if (!maySpanSites()) {
      return;
    }
    var rowSites = new IdentityHashMap<Entry, Integer>();
    Map<String, Integer> visitSites = new HashMap<>();
    for (Outcome row : ofPatient) {
      Entry entry = row.entry();
      for (int site = 0; site < sites.size(); site++) {
        if ((site == entry.site || !rowSites.containsKey(entry))
            && row.events().stream().map(Event::id).anyMatch(sites.get(site)::mayHave)) {
          rowSites.put(entry, site);
        }
      }
      if (rowSites.containsKey(entry) && !entry.visit.isEmpty()) {
        visitSites.merge(entry.visit, rowSites.get(entry), Math::min);
      }
    }
    for (Outcome row : ofPatient) {
      Entry entry = row.entry();
      entry.site = rowSites.getOrDefault(entry, visitSites.getOrDefault(entry.visit, entry.site));
    }
  }
}
