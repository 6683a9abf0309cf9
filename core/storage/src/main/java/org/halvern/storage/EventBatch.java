package org.halvern.storage;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.state.PackedTexts;
import org.halvern.storage.state.Tail;
import org.jspecify.annotations.Nullable;

/**
 * The events of one write, in little more heap than their text. Once they would fill a tail, the
 * tags and row codes of the rest are packed, and each read of such an event unpacks a copy.
 */
public final class EventBatch extends AbstractList<Event> implements RandomAccess {
  /** An event, which lacks its texts if those are packed. */
  public record Entry(Event bare, @Nullable PackedTexts texts) {
    public Event event() {
      return texts == null ? bare : bare.with(texts.addedTo(bare.details()));
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private final PackedTexts.Packer packer = new PackedTexts.Packer();
  private long unpackedBytes;

  EventBatch() {}

  static EventBatch of(List<Event> events) {
    if (events instanceof EventBatch batch) {
      return batch;
    }
    var batch = new EventBatch();
    batch.addAll(events);
    return batch;
  }

  @Override
  public boolean add(Event event) {
    unpackedBytes += event.heapBytes();
    Details details = event.details();
    boolean hasTexts = !details.tags().isEmpty() || !details.rowCodes().isEmpty();
    return entries.add(
        hasTexts && unpackedBytes > Tail.FULL_BYTES
            ? new Entry(event.with(PackedTexts.without(details)), packer.pack(details))
            : new Entry(event, null));
  }

  @Override
  public Event get(int index) {
    return entries.get(index).event();
  }

  @Override
  public int size() {
    return entries.size();
  }

  public List<Entry> entries() {
    return entries;
  }
}
