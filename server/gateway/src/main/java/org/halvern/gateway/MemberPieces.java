package org.halvern.gateway;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.halvern.formats.Pipeline;
import org.halvern.match.merge.Findings;
import org.halvern.match.merge.Member;
import org.halvern.node.work.Priority;
import org.halvern.node.work.Scheduler;

/**
 * Turns a cohort's members into a reply piece by piece. A large one's pieces are the slices of a
 * heavy job, which takes every core that light queries leave. See journal/lists-under-load.md.
 */
record MemberPieces(Scheduler scheduler) {
  /** About a millisecond of work. */
  private static final int PIECE_BYTES = 64 << 10;

  static final int MOST_BYTES_ON_ONE_THREAD = 8 * PIECE_BYTES;

  /** Of an export, which is the dearest form. */
  private static final int NANOS_PER_BYTE = 50;

  /** One batch is rendered while the last is sent. These bound the text that a slow client pins. */
  private static final int LEAST_BATCHES = 6;

  private static final int MOST_PIECES_PER_BATCH = 6 * Pipeline.WORKERS;

  interface Renderer<T> {
    T render(Iterable<Member> members) throws IOException;
  }

  /** The sink gets the same pieces in the same order at every call. None is empty. */
  <T> void send(Findings findings, Renderer<T> renderer, Pipeline.Sink<T> sink) throws IOException {
    Iterable<Iterable<Member>> pieces = findings.memberPieces(PIECE_BYTES);
    long bytes = findings.memberBytes();
    if (bytes <= MOST_BYTES_ON_ONE_THREAD) {
      for (Iterable<Member> piece : pieces) {
        sink.accept(renderer.render(piece));
      }
      return;
    }
    long costNanos = Math.max(Priority.HEAVY_COST_NANOS, bytes * NANOS_PER_BYTE);
    Scheduler.Job job = scheduler.job(Priority.aged(0, costNanos), () -> false);
    // A piece never spans two ranges of patients.
    long ranges = findings.members().stream().filter(range -> range.size() > 0).count();
    int batchSize =
        Math.clamp(Math.max(ranges, bytes / PIECE_BYTES) / LEAST_BATCHES, 1, MOST_PIECES_PER_BATCH);
    Pipeline.Sink<List<T>> batchSink =
        batch -> {
          for (T piece : batch) {
            sink.accept(piece);
          }
        };
    try (var pipeline =
        new Pipeline<>("reply", /* workerCount= */ 1, /* maxSize= */ 1, batchSink)) {
      for (List<Iterable<Member>> batch : Iterables.partition(pieces, batchSize)) {
        pipeline.add(1, () -> render(job, batch, renderer));
      }
      pipeline.finish();
    }
  }

  private static <T> List<T> render(
      Scheduler.Job job, List<Iterable<Member>> batch, Renderer<T> renderer) {
    var rendered = new AtomicReferenceArray<T>(batch.size());
    job.run(
        batch.size(),
        piece -> {
          try {
            rendered.set(piece, renderer.render(batch.get(piece)));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return IntStream.range(0, batch.size()).mapToObj(rendered::get).toList();
  }
}
