package org.halvern.site.http;

import io.javalin.http.Context;
import java.io.IOException;
import org.halvern.model.Ranges;
import org.halvern.model.Withdrawals;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.http.StreamedReply;
import org.halvern.site.write.WithdrawalKeeper;

/**
 * {@code GET /v1/withdrawals}: the hashed list. {@code verify} leaves its patients out of exports,
 * and the loading command purges the erased from its kept rows.
 */
public record WithdrawalsRoute(NodeContext node, WithdrawalKeeper keeper) {
  public void serve() {
    node.http().get("/v1/withdrawals", Permission.IDENTITY, this::send);
  }

  private void send(Context request, Principal who) throws IOException {
    String site = node.self().requireSite();
    boolean seesAll = who.may(Permission.export(site));
    if (!seesAll) {
      who.require(Permission.write(site));
    }
    Withdrawals all = keeper.atLedger();
    Withdrawals list = seesAll ? all : all.erasures();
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
