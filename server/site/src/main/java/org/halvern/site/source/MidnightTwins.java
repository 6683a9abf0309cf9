package org.halvern.site.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.halvern.model.Times.SECONDS_PER_DAY;

import com.carrotsearch.hppc.LongHashSet;
import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.halvern.formats.EventFields;
import org.halvern.formats.EventSource;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.storage.EventStore;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;
import org.jspecify.annotations.Nullable;

/**
 * Parts two rows of event files that have no ids, and whose content has one hash: a date alone, and
 * a time on another zone's clock that is that date's 00:00 UTC.
 *
 * <p>Stored ids depend on that hash, so it stays. The row that the site has keeps the id, or else
 * the date does. The other gets an id of its own, under which every later load looks for it first.
 */
public final class MidnightTwins implements Closeable {
  private static final int KEYS_BETWEEN_CHARGES = 1 << 14;

  /** How a row's time is written. A time of 00:00 in UTC may be either, so it is neither. */
  private enum Form {
    DATE,
    CLOCK,
    NEITHER;

    static Form of(Event row) {
      Details details = row.details();
      if (row.revision() > 1 || row.deleted() || row.time() % SECONDS_PER_DAY != 0) {
        return NEITHER;
      }
      boolean isLocal = details.offset() != 0 || details.dayShift() != 0;
      return details.dateAlone() ? DATE : isLocal ? CLOCK : NEITHER;
    }

    /** Each form's is its own inverse. Stored ids depend on it. */
    String twinOf(String id) {
      String hash = id.substring(1);
      int half = hash.length() / 2;
      return id.substring(0, 1)
          + (this == DATE
              ? hash.substring(half) + hash.substring(0, half)
              : new StringBuilder(hash).reverse());
    }
  }

  private final Path folder;
  private final Runnable charge;

  /** The keys of the rows with a clock's time for which the load has no date. */
  private final LongHashSet lone = new LongHashSet();

  private @Nullable Spool clocks;
  private @Nullable LongFile dates;
  private @Nullable EventSource putOff;

  /**
   * @param charge is run as {@link #heapBytes} grows. It may refuse
   */
  MidnightTwins(Path folder, Runnable charge) {
    this.folder = folder;
    this.charge = charge;
  }

  long heapBytes() {
    return Held.inTables(lone);
  }

  /** Whether the stored row has the id of a twin. */
  static boolean hasIdOfTwin(Event row) {
    Form form = formOfDerived(row);
    return form != Form.NEITHER && EventFields.hasIdOfItsContent(row.withId(form.twinOf(row.id())));
  }

  /** For a load that is small enough to be logged as a write. */
  public static List<Event> keptApart(List<Event> load, EventStore store) {
    var loneClocks = new LongHashSet();
    keysOf(load, Form.CLOCK).forEach(loneClocks::add);
    keysOf(load, Form.DATE).forEach(loneClocks::remove);
    try (NewestRows stored = store.newestRows();
        NewestRows.Finder finder = stored.new Finder()) {
      return load.stream().map(sent -> keptApart(sent, loneClocks, finder)).toList();
    }
  }

  private static LongStream keysOf(List<Event> load, Form form) {
    return load.stream().filter(row -> formOfDerived(row) == form).mapToLong(MidnightTwins::keyOf);
  }

  /** The same events, with those that may have a twin among the dates last. */
  Difference.Events withClocksLast(Difference.Events load) {
    return () -> {
      while (putOff == null) {
        Event event = load.next();
        if (event == null) {
          if (clocks == null) {
            return null;
          }
          putOff = readClocks(clocks);
        } else if (!putsOff(event)) {
          return event;
        }
      }
      return putOff.next();
    };
  }

  private boolean putsOff(Event event) throws IOException {
    Form form = formOfDerived(event);
    if (form == Form.DATE) {
      dates = dates == null ? new LongFile(folder) : dates;
      dates.write(keyOf(event));
    } else if (form == Form.CLOCK) {
      clocks = clocks == null ? new Spool(folder) : clocks;
      clocks.write(event);
      if (lone.add(keyOf(event)) && lone.size() % KEYS_BETWEEN_CHARGES == 0) {
        charge.run();
      }
    }
    return form == Form.CLOCK;
  }

  private EventSource readClocks(Spool spool) throws IOException {
    if (dates != null) {
      dates.forEach(lone::remove);
    }
    spool.finish();
    return spool.read();
  }

  /** For an event that {@link #withClocksLast} has given. Any thread may call it. */
  Event keptApart(Event sent, NewestRows.Finder finder) {
    return keptApart(sent, lone, finder);
  }

  private static Event keptApart(Event sent, LongHashSet lone, NewestRows.Finder finder) {
    Form form = formOfDerived(sent);
    if (form == Form.NEITHER) {
      return sent;
    }
    String twinId = form.twinOf(sent.id());
    boolean yields = finder.find(twinId).isPresent() || isIdOfTheOther(sent, form, lone, finder);
    return yields && EventFields.hasIdOfItsContent(sent) ? sent.withId(twinId) : sent;
  }

  private static boolean isIdOfTheOther(
      Event sent, Form form, LongHashSet lone, NewestRows.Finder finder) {
    Optional<Event> stored = finder.find(sent.id()).map(Row::event);
    boolean isCorrected = stored.filter(row -> row.revision() > 1 || row.deleted()).isPresent();
    Form first =
        (isCorrected ? finder.findFirstRevision(sent.id()) : stored)
            .map(Form::of)
            .orElse(Form.NEITHER);
    // A correction of a row whose form is forgotten outranks both, or it might be undone.
    return first == Form.NEITHER
        ? !isCorrected && form == Form.CLOCK && !lone.contains(keyOf(sent))
        : first != form;
  }

  private static Form formOfDerived(Event row) {
    Form form = Form.of(row);
    return form != Form.NEITHER && StoredIds.isOfFirstRelease(row.id()) ? form : Form.NEITHER;
  }

  private static long keyOf(Event row) {
    return Hashing.farmHashFingerprint64().hashString(row.id(), UTF_8).asLong();
  }

  @Override
  public void close() throws IOException {
    try (var _ = clocks;
        var _ = dates) {}
  }
}
