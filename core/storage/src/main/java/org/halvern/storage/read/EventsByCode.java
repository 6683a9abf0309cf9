package org.halvern.storage.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.storage.CodeVisitor;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.segment.Segment;

/** Reads the patient and time of every live event, by merging a view's sorted series. */
public final class EventsByCode {
  /** The rows of one code in a tail, or of one code and unit in a segment. */
  private record Part(CodeListing.Key key, Runnable visit) {}

  private final CodeVisitor visitor;
  private final int[] patients = new int[PackedColumn.BLOCK];
  private final int[] moments = new int[PackedColumn.BLOCK];

  public EventsByCode(CodeVisitor visitor) {
    this.visitor = visitor;
  }

  public void visit(VersionLayers layers) {
    List<Iterator<Part>> sources = new ArrayList<>();
    layers.segments.forEach(view -> sources.add(partsOf(view)));
    layers.tails.forEach(tail -> sources.add(partsOf(tail)));
    PeekingIterator<Part> parts =
        Iterators.peekingIterator(Iterators.mergeSorted(sources, Comparator.comparing(Part::key)));
    while (parts.hasNext()) {
      Part part = parts.next();
      // The empty code is that of retractions.
      if (!part.key.code().isEmpty()) {
        part.visit.run();
        if (!parts.hasNext() || !parts.peek().key.equals(part.key)) {
          visitor.endCode(part.key.code());
        }
      }
    }
  }

  private Iterator<Part> partsOf(SegmentView view) {
    return IntStream.range(0, view.segment.series.size())
        .mapToObj(series -> part(view.segment.series.codes.get(series), () -> visit(view, series)))
        .iterator();
  }

  private Iterator<Part> partsOf(TailView tail) {
    return Iterators.transform(
        tail.layer().tail().codesIn(CodeRange.EVERY_CODE),
        code ->
            part(
                new String(code, UTF_8),
                () ->
                    tail.forEachLive(
                        new CodeRange(code, Arrays.copyOf(code, code.length + 1)),
                        row -> visitor.event(row.patient, row.content().time()))));
  }

  private static Part part(String code, Runnable visit) {
    return new Part(new CodeListing.Key(code, ""), visit);
  }

  private void visit(SegmentView view, int series) {
    Segment segment = view.segment;
    int from = segment.series.firstRow(series);
    int to = segment.series.firstRow(series + 1);
    for (int block = SegmentView.firstBlock(from);
        block < SegmentView.endBlock(from, to);
        block++) {
      long lanes = view.accepted(EventFilter.Constant.ALL, block, from, to);
      if (lanes != 0) {
        segment.patients.read(block, lanes, patients);
        int count = segment.postings.read(block, lanes, moments, 0);
        for (int i = 0; i < count; i++) {
          visitor.event(patients[i], segment.moments.times.get(moments[i]));
        }
      }
    }
  }
}
