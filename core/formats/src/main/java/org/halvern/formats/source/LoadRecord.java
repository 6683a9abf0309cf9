package org.halvern.formats.source;

import org.halvern.model.Event;

/** What a data set's load sends to a site. Each travels as an event, and only a row's is stored. */
public sealed interface LoadRecord
    permits LoadRecord.OfRow, ListedPatient, EarlierReading, LegacyClaim, SupersededNotice {
  /** An event that a row gives. Its id is one of {@link RowIds}. */
  record OfRow(Event event) implements LoadRecord {}

  static LoadRecord in(Event sent) {
    if (ListedPatient.isOne(sent)) {
      return new ListedPatient(sent.patient());
    } else if (EarlierReading.isOne(sent)) {
      return new EarlierReading(sent);
    }
    LegacyClaim claim = LegacyClaim.decode(sent);
    if (claim != null) {
      return claim;
    }
    return sent.deleted() ? new SupersededNotice(sent) : new OfRow(sent);
  }
}
