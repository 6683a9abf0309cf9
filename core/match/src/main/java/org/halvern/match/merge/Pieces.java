package org.halvern.match.merge;

import java.util.ArrayList;
import java.util.List;
import org.halvern.match.wire.ByteSink;
import org.halvern.match.wire.ByteSource;
import org.halvern.match.wire.StepReader;
import org.halvern.match.wire.SummaryReader;

/** What is kept for the next round of the candidates whose stretches met. */
final class Pieces {
  private final int candidates;

  /** Which codes they are in, and then each source and its record. */
  private final Notes kept;

  /** For each round in which some came, by source. */
  private final List<StepReader[]> codes = new ArrayList<>();

  /** By candidate. See {@link Interleaving.Meetings}. */
  private long[] met = {};

  Pieces(int candidates) {
    this.candidates = candidates;
    kept = new Notes(candidates);
  }

  void keep(int candidate, ReceivedRecords records, int place, long sources) {
    met = met.length == 0 ? new long[candidates] : met;
    met[candidate] = sources;
    if (!codes.contains(records.codes)) {
      codes.add(records.codes);
    }
    ByteSink out = kept.start(candidate).writeUnsigned(codes.indexOf(records.codes));
    ByteSource record = new ByteSource();
    for (int number = records.first(place); number < records.first(place + 1); number++) {
      out.writeUnsigned(records.source(number)).writeSized(records.open(number, record).rest());
    }
    kept.end(candidate);
  }

  /** If not, the source's pieces were all that it had to say. */
  boolean hasMet(int candidate, int source) {
    return (met[candidate] & (1L << source)) != 0;
  }

  int bytesOf(int candidate) {
    return kept.get(candidate).size();
  }

  void read(int candidate, int lane, SummaryReader reader) {
    ByteSource in = kept.get(candidate).reader();
    StepReader[] ofRound = codes.get(in.readInt());
    while (in.remaining() > 0) {
      int source = in.readInt();
      reader.add(lane, source, ofRound[source], in.readSized().reader());
    }
  }
}
