package org.halvern.site.state;

import java.util.function.Function;
import java.util.function.Predicate;
import org.halvern.formats.source.Original;
import org.halvern.formats.source.SourceNames;
import org.halvern.formats.source.StoredIds;
import org.halvern.formats.source.SupersededId;
import org.halvern.model.Event;
import org.halvern.site.proto.Source;
import org.halvern.storage.NewestRows;

/**
 * Tells an event file's rows from a data set's. Only their source does, since a file may have any
 * tags and ids, and a file of an export has a data set's.
 */
public final class FileSources {
  /** For the entries of earlier formats, which went by a row's tags and id alone. */
  static final FileSources UNKNOWN = new FileSources(_ -> false);

  private final Predicate<String> names;

  private FileSources(Predicate<String> names) {
    this.names = names;
  }

  public static FileSources among(Function<String, Source> sources) {
    return new FileSources(
        name ->
            SourceNames.isOfUnnamedFile(name)
                || name.equals(SourceNames.correctionsOf(name))
                || isOfFiles(sources.apply(name)));
  }

  /** Before release 0.4 no rows were kept of data sets either, so those sources stay in doubt. */
  public static boolean isOfFiles(Source source) {
    return source.getReadAnew() && source.getKeptChange() == 0;
  }

  /** Whether the stored row may be an uncorrected event of a data set. */
  public boolean isOfDataSet(Event stored) {
    return Original.isDue(stored) && !names.test(stored.details().source());
  }

  /**
   * Whether the event may have an id that a file's source has dropped. It may not if it could be a
   * correction from an old export, which would miss its event.
   *
   * @param isIdOwn whether its sender has said that it chose the id itself
   */
  public boolean letsReturn(Event sent, boolean isIdOwn, NewestRows.Finder finder) {
    String id = sent.id();
    return SupersededId.mayNameOne(sent)
        && (sent.revision() == 1
            || (!StoredIds.isOfFirstRelease(id) && (isIdOwn || ForgottenIds.isSerialNumber(id))))
        && finder
            .find(SupersededId.rowIdOf(id))
            .filter(trace -> names.test(trace.event().details().source()))
            .isPresent();
  }
}
