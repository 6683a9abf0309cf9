import java.util.Map;
import java.util.TreeMap;
import org.halvern.match.merge.Findings;

/** A breakdown as the parts tally it. */
final class Cells {
  static final boolean NEED_MEMBERS = false;

  /** By label, the count and the fingerprint. */
  static Map<String, long[]> of(Findings found) {
    Map<String, long[]> cells = new TreeMap<>();
    found.cells().forEach(cell -> cells.put(cell.table().name() + cell.label(), new long[] {cell.count(), cell.fingerprint()}));
    return cells;
  }
}
