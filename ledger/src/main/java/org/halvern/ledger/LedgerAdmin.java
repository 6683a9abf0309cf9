package org.halvern.ledger;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import org.halvern.ledger.wire.AcceptLoss;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Overview;
import org.halvern.ledger.wire.Pin;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Standing;
import org.halvern.ledger.wire.WriteRecord;
import org.halvern.node.http.Json;

/**
 * An admin's acts. Calls block. Each act that succeeds is appended to {@link #AUDIT_COLLECTION} in
 * the same step, as JSON with {@code time}, {@code who}, {@code act} and {@code subject}.
 */
public final class LedgerAdmin {
  public static final String AUDIT_COLLECTION = "audit/admin";

  private static final Nothing NOTHING = Nothing.getDefaultInstance();

  private final Ledger ledger;

  LedgerAdmin(Ledger ledger) {
    this.ledger = ledger;
  }

  public Overview overview() {
    return ledger.call(Command.newBuilder().setOverview(NOTHING)).getOverview();
  }

  public Standing standing(String site) {
    return ledger.call(about(site).setFloor(NOTHING)).getStanding();
  }

  /** Snapshots name the site from its first report on. */
  public void addSite(String who, String site) {
    act(who, "add-site", site, about(site).setAddSite(NOTHING));
  }

  /** Snapshots omit the site from now on, and corrections that wait on it are dropped. */
  public void retireSite(String who, String site) {
    act(who, "retire-site", site, about(site).setRetireSite(NOTHING));
  }

  /** Gives the site a new version with what it has left, unless it has moved past the lost one. */
  public Standing acceptLoss(String who, String site, long lostVersion, Holdings left) {
    AcceptLoss.Builder loss =
        AcceptLoss.newBuilder()
            .setLostVersion(lostVersion)
            .setRestored(left.getPoint())
            .addAllParts(left.getPartsList());
    return act(who, "accept-loss", site, about(site).setAcceptLoss(loss)).getStanding();
  }

  public void pin(String who, String snapshotId, String note) {
    Pin.Builder pin = Pin.newBuilder().setSnapshotId(snapshotId).setNote(note);
    act(who, "pin", snapshotId, Command.newBuilder().setPin(pin));
  }

  public void release(String who, String snapshotId) {
    act(who, "release", snapshotId, Command.newBuilder().setUnpin(snapshotId));
  }

  /**
   * Expires the unpinned snapshots that stopped being the newest this long ago, and counts them.
   */
  public long expire(String who, Duration olderThan) {
    Command.Builder expire = Command.newBuilder().setExpireOlderThanMillis(olderThan.toMillis());
    return act(who, "expire", "older than " + olderThan, expire).getNumber();
  }

  private Result act(String who, String act, String subject, Command.Builder command) {
    String entry =
        Json.MAPPER
            .createObjectNode()
            .put("time", Instant.now().toString())
            .put("who", who)
            .put("act", act)
            .put("subject", subject)
            .toString();
    return ledger.callOnce(
        command.setAudit(
            WriteRecord.newBuilder()
                .setCollection(AUDIT_COLLECTION)
                .setValue(ByteString.copyFromUtf8(entry))));
  }

  private static Command.Builder about(String site) {
    return Command.newBuilder().setSite(site);
  }
}
