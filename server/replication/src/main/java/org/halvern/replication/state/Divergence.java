package org.halvern.replication.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.halvern.node.Problem;
import org.halvern.replication.files.Disk;
import org.halvern.replication.peers.Waits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Why this replica's state may be wrong, although its log is the group's. It then stands aside: it
 * votes and applies the log, but neither leads nor proposes. Only an admin replaces its files,
 * since it may be the one that acknowledged the writes in question.
 */
public final class Divergence {
  private static final Logger LOG = LoggerFactory.getLogger(Divergence.class);

  private final String node;

  /** The next digest may be a day away, so a restart must not forget the last. */
  private final Path marker;

  private volatile boolean differsFromGroup;
  private volatile Optional<String> objection = Optional.empty();

  Divergence(String node, Path folder) throws IOException {
    this.node = node;
    marker = folder.resolve("contents-differ");
    differsFromGroup = Disk.exists(marker);
  }

  public boolean isKnown() {
    return differsFromGroup || objection.isPresent();
  }

  public void requireNone() {
    if (isKnown()) {
      throw Waits.unavailable(
          node + " stands aside, since its contents may be wrong; see \"halvern status\"");
    }
  }

  /** Takes the state's own reason, or its word that there is none. */
  public void setObjection(Optional<String> reason) {
    if (reason.isPresent() && objection.isEmpty()) {
      LOG.error("{} stands aside: {}", node, reason.get());
    }
    objection = reason;
  }

  synchronized void setDiffersFromGroup(boolean differs) {
    if (differs == differsFromGroup) {
      return;
    }
    differsFromGroup = differs;
    try {
      if (differs) {
        LOG.error("{} stands aside, since its contents differ from another replica's", node);
        Disk.replace(marker, "1\n".getBytes(UTF_8));
      } else {
        LOG.info("{} serves again, since most of its group has the same contents", node);
        Disk.delete(marker);
      }
    } catch (IOException e) {
      LOG.warn("{} could not update {}: {}", node, marker, e.toString());
    }
  }

  public Optional<Problem> problem() {
    String mending =
        (", so it answers no query and keeps its data. To mend it, save a site's events with"
                + " \"halvern export --site SITE --node %s\", stop the node, move its data folder"
                + " away and start it empty. Mend one node at a time. Then send again whatever"
                + " acknowledged write of that export the site lacks, and report this as a bug")
            .formatted(node);
    String ifAll =
        ". If every replica of the site says this, run \"halvern accept-loss\" in place of emptying one";
    return objection
        .map(why -> why + mending + ifAll)
        .or(
            () ->
                Optional.of("its contents differ from another replica's" + mending)
                    .filter(_ -> differsFromGroup))
        .map(text -> new Problem(Problem.Cause.DIVERGED, Problem.Effect.STOPS_NODE, text));
  }
}
