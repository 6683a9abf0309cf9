package org.halvern.site.source;

import org.halvern.formats.source.LoadOrder.Mode;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.site.proto.Source;
import org.halvern.site.state.Sources;
import org.halvern.storage.NewestRows;
import org.halvern.storage.SourceRows;

/** Keeps a data set from being stored twice: by the first release, and again by this one. */
public final class LegacyEvents {
  static final SourceRows ROWS = Sources.rowsOf(SourceNames.LEGACY);

  private LegacyEvents() {}

  /**
   * The same events, unless they would bring back a data set that has been replaced or unloaded.
   * The first release's command sends one as plain events, with no source.
   */
  public static Difference.Events refusingReturn(
      String site, Source legacy, Difference.Events events) {
    if (legacy.getEmptiedAt() == 0) {
      return events;
    }
    return () -> {
      Event event = events.next();
      if (event != null && StoredIds.isLegacy(event)) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            ("this is a data set as the first release read it, and site %s has removed those (the"
                    + " source legacy). Load it with the newer release's command")
                .formatted(site));
      }
      return event;
    };
  }

  static String systemOf(String code) {
    int colon = code.indexOf(':');
    return colon < 0 ? "(no system)" : code.substring(0, colon);
  }

  /** Refuses a data set of their patients, unless the user has said what becomes of them. */
  static void requireChoice(LoadRequest request, NewestRows stored, Differences findings) {
    Source legacy = request.sources().getOrDefault(SourceNames.LEGACY, Source.getDefaultInstance());
    boolean chosen =
        request.order().mode() == Mode.ADD
            || (request.source().getBesideLegacy()
                && (request.order().mode() == Mode.REPLACE
                    || request.isOfSomePatients()
                    || legacy.getEmptiedAt() > 0));
    if (request.isDataSet() && !chosen && !findings.patients.isEmpty()) {
      stored.scan(
          ROWS,
          stored.new Marks(),
          findings.patients::contains,
          _ -> {
            throw new Refusal(
                Refusal.Kind.BAD_INPUT,
                ("site %s holds events of these patients that the first release stored from a data"
                        + " set (the source legacy), so loading it again would count them twice."
                        + " Give --instead-of legacy to put this load in their place, or --add if"
                        + " it holds other events")
                    .formatted(request.site()));
          });
    }
  }
}
