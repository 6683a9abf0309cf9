package org.halvern.site.source;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultiset;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.halvern.formats.EventFields;
import org.halvern.formats.NormalText;
import org.halvern.formats.dataset.Spool;
import org.halvern.formats.source.LegacyClaim;
import org.halvern.model.Event;
import org.halvern.storage.NewestRows;
import org.halvern.storage.NewestRows.Row;

/**
 * Finds the events of release 0.1 that one load takes the place of. An event file or a write may
 * have an id of the same shape, so only those go that the load {@link LegacyClaim claims}.
 */
final class LegacyRows implements Closeable {
  private static final String LINE = "  %-20s %,15d %,15d %,15d";
  private static final int IDS_SHOWN = 10;
  private static final int ROWS_AT_ONCE = 1 << 18;

  /** Each test takes a hash, so among more of a patient's events only likely ones are tested. */
  private static final int FEW_ROWS = 16;

  private final NewestRows stored;
  private final NewestRows.Marks claimed;
  private final NewestRows.Marks moved;
  private final Spool origins;

  LegacyRows(NewestRows stored, Path folder) throws IOException {
    this.stored = stored;
    claimed = stored.new Marks();
    moved = stored.new Marks();
    origins = new Spool(folder);
  }

  /** Any thread may call it. */
  void take(LegacyClaim claim, NewestRows.Finder finder) {
    if (claim.kind() == LegacyClaim.Kind.ORIGIN) {
      keepOrigin(claim.sent());
    } else {
      finder
          .find(claim.text())
          .filter(row -> row.event().revision() == 1 && row.event().details().isNone())
          .ifPresent(claim.kind() == LegacyClaim.Kind.ID ? claimed::add : moved::add);
    }
  }

  /** Any thread may call it. */
  void claim(Row row) {
    claimed.add(row);
  }

  private synchronized void keepOrigin(Event claim) {

    try {
      origins.write(claim);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes on the rows that go, and stops the load with a comparison. */
  void remove(LoadRequest request, Differences findings, Consumer<Row> remove) throws IOException {
    origins.finish();
    claimByOrigin();
    Multiset<String> removed = TreeMultiset.create();
    claimed.forEachNotIn(
        moved,
        row -> {
          removed.add(LegacyEvents.systemOf(row.event().code()));
          remove.accept(row);
        });
    List<String> lines = compare(removed, findings);
    request.stop(
        ("--instead-of legacy removes what the first release stored from this data set's rows at"
                + " site %s:%n%s%nIf that is right, run it again with --yes")
            .formatted(request.site(), String.join(System.lineSeparator(), lines)));
  }

  /** Finds the events of rows that have changed since, or that this release reads otherwise. */
  private void claimByOrigin() {
    ListMultimap<String, Row> unclaimed = ArrayListMultimap.create();
    stored.scan(
        LegacyEvents.ROWS,
        claimed,
        _ -> true,
        row -> {
          unclaimed.put(row.event().patient(), row);
          if (unclaimed.size() == ROWS_AT_ONCE) {
            testOrigins(unclaimed);
          }
        });
    testOrigins(unclaimed);
  }

  private void testOrigins(ListMultimap<String, Row> unclaimed) {
    if (unclaimed.isEmpty()) {
      return;
    }
    try {
      origins
          .read()
          .transferTo(
              sent ->
                  test(
                      new LegacyClaim(LegacyClaim.Kind.ORIGIN, sent),
                      unclaimed.get(NormalText.ofPatient(sent.patient()))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    unclaimed.clear();
  }

  private void test(LegacyClaim claim, List<Row> ofPatient) {
    long time = claim.sent().time();
    boolean testsAll = ofPatient.size() <= FEW_ROWS || time == LegacyClaim.ANY_TIME;
    for (Row row : ofPatient) {
      Event old = row.event();
      if ((testsAll || old.time() == time)
          && EventFields.importedId(
                  claim.text(),
                  claim.sent().patient(),
                  old.code(),
                  old.time(),
                  old.value(),
                  old.unit())
              .equals(old.id())) {
        claimed.add(row);
      }
    }
  }

  private List<String> compare(Multiset<String> removed, Differences findings) {
    Multiset<String> kept = TreeMultiset.create();
    List<String> keptIds = new ArrayList<>();
    stored.scan(
        LegacyEvents.ROWS,
        claimed,
        _ -> true,
        row -> {
          kept.add(LegacyEvents.systemOf(row.event().code()));
          if (keptIds.size() < IDS_SHOWN) {
            keptIds.add(row.event().id());
          }
        });
    SortedSet<String> systems = new TreeSet<>(Sets.union(removed.elementSet(), kept.elementSet()));
    for (var added : findings.newBySystem) {
      systems.add(added.key);
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        LINE.replace(",15d", "15s")
            .formatted("code system", "events removed", "events added", "events kept"));
    for (String system : systems) {
      long added = findings.newBySystem.get(system);
      lines.add(
          String.format(
              Locale.ROOT, LINE, system, removed.count(system), added, kept.count(system)));
    }
    if (!kept.isEmpty()) {
      lines.add(
          ("  Kept, as no row of this load gave them: %s%s. They come from another data set, from"
                  + " rows that are gone or renumbered, or from a file or write. Once every data set"
                  + " is loaded, 'unload --source legacy' removes all that are left.")
              .formatted(String.join(", ", keptIds), kept.size() > IDS_SHOWN ? " and more" : ""));
    }
    return lines;
  }

  @Override
  public void close() throws IOException {
    origins.close();
  }
}
