import java.util.Map;

/** A way to acknowledge writes and to choose the site positions that a query reads. */
interface CutMethod {
  /** Commits an entry at the site, and returns its position once it may be acknowledged. */
  long write(String site);

  /** A position for every site. */
  Map<String, Long> cut();
}
