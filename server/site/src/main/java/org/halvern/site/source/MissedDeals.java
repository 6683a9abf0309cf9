package org.halvern.site.source;

import org.halvern.model.Refusal;

/**
 * Refuses a dealt load at a site that did not save its share of one which moved stored dates. The
 * sites that did can no longer tell it what came and went, so even a repeat would leave its dates.
 */
final class MissedDeals {
  private MissedDeals() {}

  static void requireNone(BatchComparison.Shared shared, Omissions.Rest rest) {
    LoadRequest request = shared.request();
    if (request.source().getDeals() >= request.order().crosscheck().dealsBefore()
        || !request.leavesRowsIn(shared.stored())) {
      return;
    } else if (!request.replaces()) {
      throw refusal(request); // Even a row that comes again keeps its place.
    }
    rest.scanWhere(
        _ -> true,
        _ -> true,
        row -> {
          if (!row.deleted()) {
            throw refusal(request);
          }
        });
  }

  private static Refusal refusal(LoadRequest request) {
    return new Refusal(
        Refusal.Kind.BAD_INPUT,
        ("site %s has not saved its share of a dealt load that other sites have, and that moved"
                + " stored dates. Unless that load is still running, deal a whole extract with"
                + " --replace; or give --yes to leave the site's dates alone where they lie")
            .formatted(request.site()));
  }
}
