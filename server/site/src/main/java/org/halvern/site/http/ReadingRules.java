package org.halvern.site.http;

import org.halvern.formats.source.LoadOrder;
import org.halvern.model.Refusal;

/**
 * Whose rules a data set must be read by. A command reads all of a source's rows by those of its
 * own release, and only a site of that release keeps the corrections through them. Until the group
 * has switched, a replica of the last release may get the next load.
 */
final class ReadingRules {
  private ReadingRules() {}

  static int orderVersion(boolean hasSwitched) {
    return hasSwitched ? LoadOrder.VERSION : LoadOrder.SECOND_VERSION;
  }

  /**
   * @param keptChange that of the source. A load that has counted may be sent again
   */
  static void require(LoadOrder order, long keptChange, boolean hasSwitched) {
    if (order.kind() == LoadOrder.Kind.EVENTS
        || order.version() == orderVersion(hasSwitched)
        || (keptChange != 0 && keptChange == order.kept().change())) {
      return;
    }
    throw hasSwitched
        ? new Refusal(
            Refusal.Kind.BAD_INPUT,
            "this command reads a data set as an earlier release did. Use the command of the site's release")
        : new Refusal(
            Refusal.Kind.UNAVAILABLE,
            "a site takes this command's data sets only once all of its replicas are upgraded");
  }
}
