package org.halvern.gateway;

import java.io.IOException;
import org.halvern.formats.Pipeline;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Member;

/** Turns a cohort's members into a reply piece by piece, on more cores the more there are. */
final class MemberPieces {
  /** About a millisecond of work. */
  private static final int PIECE_BYTES = 64 << 10;

  static final int BYTES_PER_WORKER = 8 * PIECE_BYTES;

  /** So that a worker has its next piece while its last waits to be sent. */
  private static final int PIECES_PER_WORKER = 3;

  interface Renderer<T> {
    T render(Iterable<Member> members) throws IOException;
  }

  private MemberPieces() {}

  /** The sink gets the same pieces in the same order at every call. None is empty. */
  static <T> void send(Findings findings, Renderer<T> renderer, Pipeline.Sink<T> sink)
      throws IOException {
    Iterable<Iterable<Member>> pieces = findings.memberPieces(PIECE_BYTES);
    int workers = (int) Math.min(Pipeline.WORKERS, findings.memberBytes() / BYTES_PER_WORKER);
    if (workers == 0) {
      for (Iterable<Member> piece : pieces) {
        sink.accept(renderer.render(piece));
      }
      return;
    }
    try (var pipeline =
        new Pipeline<T>("reply", workers, (long) workers * PIECES_PER_WORKER, sink)) {
      for (Iterable<Member> piece : pieces) {
        pipeline.add(1, () -> renderer.render(piece));
      }
      pipeline.finish();
    }
  }
}
