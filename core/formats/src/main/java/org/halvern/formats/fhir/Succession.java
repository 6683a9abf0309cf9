package org.halvern.formats.fhir;

import static org.halvern.formats.source.ResourceVersion.NO_TIME;

import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** Says whether a load's copy of a resource takes the place of the kept one. For many threads. */
final class Succession {
  private static final String OLDER =
      "is older than one that was loaded, and has a %s that may have changed or gone since";

  private final ExportTimes times;
  private final boolean replaces;
  private final Set<String> stops = new ConcurrentSkipListSet<>();

  Succession(ExportTimes times, boolean replaces) {
    this.times = times;
    this.replaces = replaces;
  }

  /** What the user must confirm. The answers of {@link #overtakes} take that as given. */
  Collection<String> stops() {
    return stops;
  }

  boolean overtakes(KeptCopy sent, KeptCopy kept) {
    Copy now = sent.copy();
    Copy before = kept.copy();
    int order = now.orderAgainst(before);
    if (before.isFullerThan(now)) {
      boolean isLater = now.withoutExport().orderAgainst(before) > 0;
      if (isLater && !kept.isStub()) {
        stops.add(
            ("An earlier load had a whole %s of which this export has a later version that is marked"
                    + " SUBSETTED, and so replaces nothing. Export it without _elements, or give --yes"
                    + " to pass such copies over")
                .formatted(sent.type()));
      }
      return false;
    } else if (replaces || now.isFullerThan(before)) {
      return true;
    } else if (now.contradicts(before)) {
      if (!sent.saysTheSameAs(kept)) {
        stops.add(
            ("This export and an earlier load differ in a %s, and the copy with the higher versionId has the earlier lastUpdated or manifest."
                    + " Send a whole export with --replace, or give --yes to go by the times")
                .formatted(sent.type()));
      }
      return now.orderInTime(before) > 0;
    } else if (order != 0) {
      return order > 0;
    } else if (before.isDeletion()) {
      return now.isDeletion() ? now.time() > before.time() : restores(now, kept);
    } else if (now.isDeletion()) {
      return deletes(now, kept);
    }
    if (isLate(sent) && !isOrdered(now, before) && !sent.saysTheSameAs(kept)) {
      unordered(OLDER, kept);
    }
    return true;
  }

  /** Whether a resource that is not kept may be one that a later, whole export lacked. */
  boolean mayHaveGone(KeptCopy sent) {
    long exported = sent.copy().exported();
    return !replaces
        && !sent.isDeletion()
        && Resources.holdsEvents(sent.type())
        && exported != NO_TIME
        && exported < times.whole(sent.type());
  }

  void noteMayHaveGone(String type) {
    stops.add(sentence(OLDER, type));
  }

  /** A deletion that names no version came after those that were kept before it. */
  private static boolean restores(Copy now, KeptCopy deletion) {
    Copy gone = deletion.copy();
    boolean isKnown =
        now.number() > 0 && now.number() <= Math.max(gone.number(), deletion.past().number());
    return !isKnown && (now.time() == NO_TIME || now.time() != gone.time());
  }

  /** It may be a deletion that the server has undone since. */
  private boolean deletes(Copy deletion, KeptCopy kept) {
    Copy alive = kept.copy();
    long undone = kept.past().deletedAt();
    if (isOrdered(deletion, alive) || (deletion.time() != NO_TIME && alive.time() != NO_TIME)) {
      return true;
    } else if (undone > 0 && deletion.time() != NO_TIME && deletion.time() <= undone) {
      return false;
    } else if (undone == NO_TIME || (undone > 0 && deletion.time() == NO_TIME)) {
      unordered(
          "deletes a %s that was deleted and restored before, and no manifest says whether this is that deletion again",
          kept);
    } else if (isLate(deletion, kept.type()) && alive.number() != 1) {
      unordered(
          "is older than one that was loaded, and deletes a %s that may have been restored since",
          kept);
    }
    return true;
  }

  /** Whether the two have something to be compared by, so that a tie means the same moment. */
  private static boolean isOrdered(Copy one, Copy other) {
    return (one.number() > 0 && other.number() > 0)
        || (one.updated() != NO_TIME && other.updated() != NO_TIME)
        || (one.exported() != NO_TIME && other.exported() != NO_TIME);
  }

  private boolean isLate(KeptCopy sent) {
    return isLate(sent.copy(), sent.type());
  }

  private boolean isLate(Copy copy, String type) {
    return copy.exported() != NO_TIME && copy.exported() < times.newest(type);
  }

  private void unordered(String cause, KeptCopy kept) {
    if (!kept.isStub()) {
      stops.add(sentence(cause, kept.type()));
    }
  }

  private static String sentence(String cause, String type) {
    return ("This export %s. Leave it out if it was loaded before; or else send a whole export with"
            + " --replace, or give --yes to take it for the newest")
        .formatted(cause.formatted(type));
  }
}
