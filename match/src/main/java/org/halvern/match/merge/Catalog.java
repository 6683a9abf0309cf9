package org.halvern.match.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.match.wire.Bitmaps;
import org.halvern.match.wire.CatalogTask;
import org.halvern.match.wire.CodeUnits;
import org.halvern.match.wire.Result;
import org.halvern.match.wire.Task;
import org.halvern.model.query.Selector;
import org.roaringbitmap.RoaringBitmap;

/**
 * What the reachable sites hold of a plan's codes.
 *
 * @param units for each stored code that was asked about, its units ("" for none)
 */
public record Catalog(Set<Selector.Named> matched, Map<String, Set<String>> units) {
  static List<Scatter.Job> jobs(
      List<String> sites, List<Selector.Named> codes, Set<Selector.Named> unitsOf) {
    RoaringBitmap wanted = new RoaringBitmap();
    for (int code = 0; code < codes.size(); code++) {
      if (unitsOf.contains(codes.get(code))) {
        wanted.add(code);
      }
    }
    Task task =
        Task.newBuilder()
            .setCatalog(CatalogTask.newBuilder().setUnitsOf(Bitmaps.write(wanted)))
            .build();
    List<Scatter.Job> jobs = new ArrayList<>();
    sites.forEach(site -> jobs.add(new Scatter.Job(site, 0, task)));
    return jobs;
  }

  static Catalog of(List<Selector.Named> codes, List<Result> results) {
    RoaringBitmap found = new RoaringBitmap();
    Map<String, Set<String>> units = new HashMap<>();
    for (Result result : results) {
      found.or(Bitmaps.read(result.getCodesFound()));
      for (CodeUnits code : result.getUnitsList()) {
        units.computeIfAbsent(code.getCode(), _ -> new TreeSet<>()).addAll(code.getUnitsList());
      }
    }
    Set<Selector.Named> matched = new HashSet<>();
    for (int code : found) {
      matched.add(codes.get(code));
    }
    return new Catalog(matched, units);
  }
}
