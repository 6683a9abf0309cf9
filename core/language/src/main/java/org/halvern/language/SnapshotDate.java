package org.halvern.language;

import java.time.LocalDate;
import java.util.Optional;
import java.util.OptionalLong;
import org.antlr.v4.runtime.Token;
import org.halvern.model.Times;
import org.halvern.model.query.Query;

/** The date that one analysis of a query goes by, and whether it needed that. */
final class SnapshotDate {
  private final OptionalLong day;
  private boolean wasRead;

  private SnapshotDate(OptionalLong day) {
    this.day = day;
  }

  /** For a query that has no snapshot yet. */
  static SnapshotDate unknown() {
    return new SnapshotDate(OptionalLong.of(Query.UNDATED));
  }

  static SnapshotDate of(Optional<LocalDate> date) {
    return new SnapshotDate(date.stream().mapToLong(Times::startOf).findAny());
  }

  /** Its 00:00 UTC. An undated snapshot is refused at the word that needs one. */
  long readBy(Token word) {
    wasRead = true;
    return day.orElseThrow(
        () ->
            QueryTokens.error(
                word,
                "%s needs the snapshot's date, and this one has none that can be trusted: the clocks were wrong or disagreed when it was made (see \"halvern status\"), or a release up to 0.3.0 made it. Give a date before any DEFINE: AS OF \"2024-06-30\";"
                    .formatted(word.getText())));
  }

  boolean wasRead() {
    return wasRead;
  }
}
