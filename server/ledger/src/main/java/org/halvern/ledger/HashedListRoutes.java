package org.halvern.ledger;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.function.Supplier;
import org.halvern.model.Ranges;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.node.http.StreamedReply;

/** Gives commands the withdrawn patients, as hashes with no key. */
public final class HashedListRoutes {
  private HashedListRoutes() {}

  /** At a site. The loading command purges these patients from its kept rows. */
  public static void serveErasures(NodeContext node, Supplier<Withdrawals> list) {
    node.http()
        .get(
            "/v1/erasures",
            Permission.write(node.self().requireSite()),
            (request, _) -> send(request, list.get().erasures()));
  }

  /** At a gateway. {@code verify} leaves these patients out of the sites' exports. */
  static void serveWithdrawals(NodeContext node, Supplier<Withdrawals> list) {
    node.http()
        .get(
            "/v1/withdrawals",
            Permission.MEMBERS,
            (request, who) -> {
              if (node.cluster().sites().stream().map(Permission::export).noneMatch(who::may)) {
                throw new Refusal(Refusal.Kind.FORBIDDEN, "this token may not export any site");
              }
              send(request, list.get());
            });
  }

  private static void send(Context request, Withdrawals list) throws IOException {
    StreamedReply.send(
        request,
        "application/octet-stream",
        out -> {
          for (int range = 0; range < Ranges.COUNT; range++) {
            out.write(list.encode(range));
          }
        });
  }
}
