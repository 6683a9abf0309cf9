package org.halvern.storage.compaction;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.halvern.storage.ids.EventId;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Kills;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Retention;
import org.halvern.storage.state.RowSource;
import org.halvern.storage.state.StoreState;

/**
 * Puts a {@link Rewrite}'s outputs in the place of its inputs, carrying over the kills that the
 * inputs suffered while they were being copied.
 */
final class Swap {
  private final Map<RowSource, Kills> copiedKills = new HashMap<>();
  private final List<Segment> outputs;
  private final Retention retention;
  private final Map<Segment, Kills.Batch> carried = new HashMap<>();

  Swap(List<Layer> inputs, List<Segment> outputs, Retention retention) {
    inputs.forEach(layer -> copiedKills.put(layer.source(), layer.kills()));
    this.outputs = outputs;
    this.retention = retention;
  }

  /**
   * The state after the swap. It is empty if a bulk load has killed rows of the inputs, as there
   * may be too many to carry while writes wait.
   */
  Optional<StoreState> applyTo(StoreState state) {
    for (Layer layer : state.layers()) {
      Kills copied = copiedKills.get(layer.source());
      if (copied != null) {
        if (copied.masses().size() != layer.kills().masses().size()) {
          return Optional.empty();
        }
        layer.kills().forEachSince(copied, (row, kill) -> carry(layer.source(), row, kill));
      }
    }
    return Optional.of(
        state
            .withLayers(withoutInputs(state.segments()), withoutInputs(state.tails()))
            .plusSegments(
                outputs.stream().map(s -> Layer.of(s, Kills.NONE.with(carriedTo(s)))).toList()));
  }

  boolean replaces(Layer layer) {
    return copiedKills.containsKey(layer.source());
  }

  private List<Layer> withoutInputs(List<Layer> layers) {
    return layers.stream().filter(layer -> !replaces(layer)).toList();
  }

  private void carry(RowSource source, int row, long kill) {
    var id = new EventId(source.id(row));
    int patient = source.patient(row);
    long born = retention.simplify(source.born(row));
    for (Segment output : outputs) {
      if (output.moments.firstPatient <= patient && patient <= output.moments.lastPatient) {
        output.find(
            id,
            copy -> output.revision(copy) == source.revision(row) && output.born(copy) == born,
            copy -> carriedTo(output).add(copy, kill));
      }
    }
  }

  private Kills.Batch carriedTo(Segment output) {
    return carried.computeIfAbsent(output, _ -> new Kills.Batch());
  }
}
