package org.halvern.storage.read;

import java.util.List;

/** What one version reads. The segments come in the order of their first patients. */
public final class VersionLayers {
  public final List<SegmentView> segments;
  public final List<TailView> tails;

  /** Copies, which spare each read a visit to every segment. */
  private final int[] firstPatients;

  private final int[] lastPatients;

  public VersionLayers(List<SegmentView> segments, List<TailView> tails) {
    this.segments = segments;
    this.tails = tails;
    firstPatients = segments.stream().mapToInt(view -> view.segment.firstPatient).toArray();
    lastPatients = segments.stream().mapToInt(view -> view.segment.lastPatient).toArray();
  }

  /** The first segment from this one on that spans a patient of [lowest, highest], or -1. */
  int nextSpanning(int segment, int lowest, int highest) {
    for (int at = segment; at < firstPatients.length && firstPatients[at] <= highest; at++) {
      if (lastPatients[at] >= lowest) {
        return at;
      }
    }
    return -1;
  }

  /** The next segment that spans one of the asked, on whom it narrows them, or -1. */
  int nextAsked(int segment, AskedPatients asked) {
    int at = segment - 1;
    do {
      at = nextSpanning(at + 1, asked.patients[0], asked.last());
    } while (at >= 0 && !asked.narrowTo(firstPatients[at], lastPatients[at]));
    return at;
  }
}
