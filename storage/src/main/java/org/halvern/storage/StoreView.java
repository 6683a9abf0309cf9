package org.halvern.storage;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.halvern.model.Event;
import org.halvern.model.Timelines;
import org.halvern.model.query.Selector;

/** The store's contents at one version. It holds its files until it is closed. */
public final class StoreView implements Timelines, AutoCloseable {
  @Override
  public Selection select(Selector selector) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public boolean hasEvents(Selector.Named code) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public Map<String, Set<String>> units(Selector.Named code) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Streams every live event, in no set order. */
  public void export(Consumer<Event> sink) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Every stored code, in order. */
  public List<CodeUsage> codes() {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public void close() {}
}
