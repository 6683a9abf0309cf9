package org.halvern.replication.state;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.halvern.node.ThisRelease;
import org.halvern.replication.files.Formats;
import org.halvern.replication.peers.Peers;
import org.halvern.replication.wire.PeerRequest;
import org.halvern.replication.wire.Standing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a group has left the formats of the last release behind. It never goes back.
 *
 * <p>A group switches once each of its nodes and seats has stated this release, or if only this
 * release founds it. Its entries and checkpoints then carry the new format. So a replica that
 * restarts or joins learns of the switch from its history, however many nodes are down, and the
 * last release refuses that history whole.
 */
public final class FormatSwitch {
  private static final Logger LOG = LoggerFactory.getLogger(FormatSwitch.class);
  private static final PeerRequest SURVEY = PeerRequest.newBuilder().setSurvey(true).build();
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Peers peers;
  private final Runnable onUpgrade;
  private final AtomicBoolean switched = new AtomicBoolean();
  private final Set<String> upgraded = ConcurrentHashMap.newKeySet();
  private final Set<String> beingAsked = ConcurrentHashMap.newKeySet();

  FormatSwitch(Peers peers, Runnable onUpgrade) {
    this.onUpgrade = onUpgrade;
    this.peers = peers;
    upgraded.add(peers.self());
  }

  public boolean hasSwitched() {
    return switched.get();
  }

  /** Of the entries and checkpoints that are written now. */
  public int format() {
    return hasSwitched() ? Formats.VERSION : Formats.BEFORE_SWITCH;
  }

  /** The founders are all that the group has, since nobody else holds anything of it. */
  public void learnFromFounders(GroupSurvey founders) {
    if (founders.answers().stream().allMatch(FormatSwitch::isUpgraded)) {
      flip();
    }
  }

  /** Asks the nodes that have yet to state this release, and does not wait for their answers. */
  public void checkPeriodically(Set<String> seats) {
    if (seats.isEmpty()) {
      return;
    }
    Set<String> awaited = new HashSet<>(seats);
    awaited.addAll(peers.group());
    awaited.removeAll(upgraded);
    if (awaited.isEmpty()) {
      flip();
      onUpgrade.run();
    }
    peers.others().stream().filter(awaited::contains).forEach(this::ask);
  }

  /** Takes the format of a committed entry or of a checkpoint. */
  void learnFromHistory(int format) {
    if (format > Formats.BEFORE_SWITCH) {
      flip();
    }
  }

  private void ask(String node) {
    if (beingAsked.add(node)) {
      var _ =
          peers
              .send(node, SURVEY, TIMEOUT)
              .thenApply(reply -> isUpgraded(reply.getStanding()) && upgraded.add(node))
              .whenComplete((_, _) -> beingAsked.remove(node));
    }
  }

  private static boolean isUpgraded(Standing standing) {
    return standing.getRelease().equals(ThisRelease.NAME);
  }

  private void flip() {
    if (!hasSwitched() && !switched.getAndSet(true)) {
      LOG.info("{} has switched to the formats of release {}", peers.self(), ThisRelease.NAME);
    }
  }
}
