package org.halvern.site.http;

import io.javalin.http.Context;
import java.io.IOException;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.site.backup.Backups;

/** {@code GET /v1/backup}. A backup holds every event, so it needs the permission to export. */
public final class BackupRoute {
  private final NodeContext node;
  private final Backups backups;
  private final LongJobs jobs = new LongJobs("backup", 1);

  public BackupRoute(NodeContext node, Backups backups) {
    this.node = node;
    this.backups = backups;
  }

  public void serve() {
    Permission needed = Permission.export(node.self().requireSite());
    node.http().get("/v1/backup", needed, (request, _) -> backUp(request));
  }

  private void backUp(Context request) throws IOException {
    request.contentType(Backups.MEDIA_TYPE);
    jobs.run(
        () -> {
          backups.writeTo(request.res().getOutputStream());
          return true;
        });
  }
}
