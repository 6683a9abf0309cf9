package org.halvern.site.state;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableSortedSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.halvern.ledger.SiteReport;
import org.halvern.replication.Mark;
import org.halvern.site.proto.CorrectionPart;
import org.jspecify.annotations.Nullable;

/** The correction parts that the log holds and has not settled, by stamp. For the apply thread. */
final class UnsettledParts {
  private final BiMap<Long, CorrectionPart> parts;

  /** Every entry makes a report, and few entries change the parts. */
  private @Nullable List<SiteReport.Part> reported;

  UnsettledParts(Map<Long, CorrectionPart> saved) {
    parts = HashBiMap.create(saved);
  }

  int size() {
    return parts.size();
  }

  Map<Long, CorrectionPart> byStamp() {
    return Map.copyOf(parts);
  }

  OptionalLong stampOf(CorrectionPart part) {
    Long stamp = parts.inverse().get(part);
    return stamp == null ? OptionalLong.empty() : OptionalLong.of(stamp);
  }

  void add(long stamp, CorrectionPart part) {
    parts.put(stamp, part);
    reported = null;
  }

  /** Whether the part was still unsettled. */
  boolean remove(long stamp) {
    reported = null;
    return parts.remove(stamp) != null;
  }

  SiteReport reportAt(Mark mark) {
    if (reported == null) {
      reported =
          List.copyOf(
              parts.entrySet().stream()
                  .map(entry -> describe(entry.getKey(), entry.getValue()))
                  .sorted(Comparator.comparingLong(SiteReport.Part::stamp))
                  .toList());
    }
    return new SiteReport(mark.position(), mark.hash(), reported);
  }

  private static SiteReport.Part describe(long stamp, CorrectionPart part) {
    return new SiteReport.Part(
        stamp,
        part.getCorrectionId(),
        ImmutableSortedSet.copyOf(part.getSitesList()),
        part.getContentHash());
  }
}
