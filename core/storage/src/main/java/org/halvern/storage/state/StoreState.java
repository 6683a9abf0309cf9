package org.halvern.storage.state;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.halvern.storage.segment.Segment;

/**
 * Everything that the store holds at one instant. Immutable.
 *
 * @param tails full tails that await flushing, then the one that takes writes
 * @param waiting correction parts that are not settled: they reserve, but do not count as stored
 * @param withdrawn correction parts whose rows and kills count for nothing
 * @param stamp the newest stamp applied
 * @param horizon the oldest position that can still be viewed
 */
public record StoreState(
    List<Layer> segments,
    List<Layer> tails,
    Stamps waiting,
    Stamps withdrawn,
    long stamp,
    long horizon) {

  public static StoreState empty() {
    return new StoreState(List.of(), List.of(Layer.emptyTail()), Stamps.NONE, Stamps.NONE, 0, 0);
  }

  public Iterable<Layer> layers() {
    return Iterables.concat(segments, tails);
  }

  public List<Segment> segmentFiles() {
    return segments.stream().map(Layer::segment).toList();
  }

  public List<Layer> fullTails() {
    return tails.subList(0, tails.size() - 1);
  }

  public StoreState withLayers(List<Layer> newSegments, List<Layer> newTails) {
    return new StoreState(newSegments, newTails, waiting, withdrawn, stamp, horizon);
  }

  public StoreState mapLayers(UnaryOperator<Layer> change) {
    return withLayers(segments.stream().map(change).toList(), tails.stream().map(change).toList());
  }

  public StoreState plusSegments(List<Layer> added) {
    return withLayers(Stream.concat(segments.stream(), added.stream()).toList(), tails);
  }

  /** Ends the open tail, if it has rows, and opens another. */
  public StoreState withFreshTail() {
    return tails.getLast().rows() == 0
        ? this
        : withLayers(
            segments, Stream.concat(tails.stream(), Stream.of(Layer.emptyTail())).toList());
  }

  public StoreState withParts(Stamps newWaiting, Stamps newWithdrawn) {
    return new StoreState(segments, tails, newWaiting, newWithdrawn, stamp, horizon);
  }

  public StoreState at(long newStamp) {
    if (newStamp < Math.max(1, stamp) || waiting.contains(newStamp)) {
      throw new IllegalArgumentException("stamp " + newStamp + " cannot follow " + stamp);
    }
    return new StoreState(segments, tails, waiting, withdrawn, newStamp, horizon);
  }

  public StoreState withHorizon(long position) {
    return new StoreState(segments, tails, waiting, withdrawn, stamp, Math.max(horizon, position));
  }
}
