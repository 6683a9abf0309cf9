package org.halvern.formats.dataset;

import java.util.List;
import java.util.function.Consumer;
import org.halvern.formats.table.Table;

/**
 * How a format reads its tables, given the look-ups that their rows share.
 *
 * @param tables in the order in which a first load reads them
 * @param relate is given all rows of a patient, for what one of them means to another
 */
public record TableFormat(List<Rules> tables, Consumer<List<Entry>> relate) {
  /**
   * How one table is read.
   *
   * @param columns all that the conversion may ask for. Only these are kept
   * @param referring gives the id of the shared row that a row names, such as a provider; or empty
   * @param isOnePerPatient whether a patient's later row takes the place of the earlier
   * @param sharesKeys whether different rows have one key, such as their encounter's
   * @param bare gives a row's entry with no more than its key and patient
   * @param conversion is called on many threads
   */
  public record Rules(
      String table,
      List<String> required,
      List<String> columns,
      Table.Conversion<String> referring,
      boolean isOnePerPatient,
      boolean sharesKeys,
      Table.Conversion<Entry> bare,
      Table.Conversion<Entry> conversion) {}

  /** The place of a table among the {@link #tables}, or -1. */
  int placeOf(String table) {
    for (int place = 0; place < tables.size(); place++) {
      if (tables.get(place).table.equals(table)) {
        return place;
      }
    }
    return -1;
  }

  Rules rulesOf(String table) {
    return tables.get(placeOf(table));
  }
}
