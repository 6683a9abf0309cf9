package org.halvern.ledger;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.halvern.ledger.wire.AcceptLoss;
import org.halvern.ledger.wire.ChangeLinks;
import org.halvern.ledger.wire.ChangeWithdrawals;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.Intent;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Overview;
import org.halvern.ledger.wire.Pin;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.Standing;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.ledger.wire.TokenList;
import org.halvern.ledger.wire.WithdrawalsNow;
import org.halvern.model.Withdrawals;

/** An admin's acts. Calls block. Each that succeeds enters the audit trail in the same step. */
public final class LedgerAdmin {

  private static final Nothing NOTHING = Nothing.getDefaultInstance();

  /** The ledger stores the order of withdrawals by these groups of patients, so it is fixed. */
  private static final int GROUP_BITS = 12;

  private final Ledger ledger;
  private final AuditTrail trail;
  private final Supplier<RequestKey> keys;

  LedgerAdmin(Ledger ledger, AuditTrail trail) {
    this(ledger, trail, RequestKey::fresh);
  }

  private LedgerAdmin(Ledger ledger, AuditTrail trail, Supplier<RequestKey> keys) {
    this.ledger = ledger;
    this.trail = trail;
    this.keys = keys;
  }

  /** For one request, whose act takes effect once however many copies of it arrive. */
  public LedgerAdmin under(RequestKey key) {
    return new LedgerAdmin(ledger, trail, () -> key);
  }

  /** See {@link Ledger#protectEarlierAct}. */
  public void protectEarlierAct() {
    ledger.protectEarlierAct();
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

  public void retireSiteInDoubt(String who, String site) {
    act(inDoubt(who, "retire-site", site), about(site).setRetireSite(NOTHING));
  }

  /** Lets the site report again with what it has left, unless it has moved past the lost one. */
  public Standing acceptLoss(String who, String site, long lostVersion, Holdings left) {
    return acceptLoss(who, site, lossOf(lostVersion, left).build(), /* isInDoubt= */ false);
  }

  /**
   * @param isInDoubt whether the admin also gives up the withdrawals that only the site knew of
   */
  public Standing acceptLoss(String who, String site, AcceptLoss loss, boolean isInDoubt) {
    Act act = isInDoubt ? inDoubt(who, "accept-loss", site) : Act.onSite(who, "accept-loss", site);
    return act(act, about(site).setAcceptLoss(loss)).getStanding();
  }

  /** Lets a recovering site erase again, and answer once the withdrawals are carried over. */
  public void finishRecovery(String who, String site) {
    act(who, "finish-recovery", site, about(site).setFinishRecovery(NOTHING));
  }

  /** Lets a ledger in doubt use its withdrawals and tokens. The silent sites stay missing. */
  public void stopWaiting(String who, List<String> sites) {
    String subject = "without any withdrawal or revocation that only silent nodes know of";
    act(
        new Act(who, "stop-waiting", subject, List.of(), sites),
        Command.newBuilder().setStopWaitingAtMillis(System.currentTimeMillis()));
  }

  private static Act inDoubt(String who, String kind, String site) {
    String subject = site + ", with any withdrawal or revocation that only it knew of";
    return new Act(who, kind, subject, List.of(), List.of(site));
  }

  public static AcceptLoss.Builder lossOf(long lostVersion, Holdings left) {
    return AcceptLoss.newBuilder()
        .setLostVersion(lostVersion)
        .setRestored(left.getPoint())
        .setRestoredLosses(left.getLosses())
        .addAllRestoredKeptThrough(left.getKeptThroughList())
        .setHoldsFloor(left.getHoldsAskedPoint());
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

  public TokenList tokens() {
    TokenList listed = ledger.call(Command.newBuilder().setReadTokens(NOTHING)).getTokenList();
    // By name, since one may leave the list between the calls.
    Map<String, StoredToken> all = new TreeMap<>();
    listed.getTokensList().forEach(token -> all.put(token.getName(), token));
    for (List<StoredToken> page = formerTokensAfter("");
        !page.isEmpty();
        page = formerTokensAfter(page.getLast().getName())) {
      page.forEach(token -> all.put(token.getName(), token));
    }
    return listed.toBuilder().clearTokens().addAllTokens(all.values()).build();
  }

  private List<StoredToken> formerTokensAfter(String name) {
    return ledger
        .call(Command.newBuilder().setReadFormerTokens(name))
        .getTokenList()
        .getTokensList();
  }

  /** Creating the same token again changes nothing. */
  public void createToken(String who, StoredToken token) {
    String subject = token.getName() + " " + token.getRolesList();
    act(who, "create-token", subject, Command.newBuilder().setCreateToken(token));
  }

  public void revokeToken(String who, String name) {
    act(who, "revoke-token", name, Command.newBuilder().setRevokeToken(name));
  }

  public WithdrawalsNow withdrawals() {
    return ledger.call(Command.newBuilder().setWithdrawalsNow(NOTHING)).getWithdrawals();
  }

  /** Only the ranges in which the known list differs travel. */
  public Withdrawals withdrawalList(WithdrawalsNow named, Withdrawals known) {
    return new WithdrawalCalls(ledger).fetch(named.getDigest(), known, /* sealed= */ false);
  }

  /** Every copy of a request gets the same one. It changes nobody, and is not audited. */
  public WithdrawalsNow takeBallot(String who, byte[] patients, Withdrawals.Order order) {
    return ledger
        .call(
            keys.get()
                .putOn(
                    Command.newBuilder()
                        .setTakeBallot(NOTHING)
                        .setIntent(intentOf(patients, order)),
                    Act.onNetwork(who, "ballot", "")))
        .getWithdrawals();
  }

  public void changeWithdrawals(
      String who, byte[] patients, Withdrawals.Order order, WithdrawalsNow ballot) {
    changeWithdrawals(
        who, ChangeWithdrawals.newBuilder().setKeys(ByteString.copyFrom(patients)), order, ballot);
  }

  public void changeWithdrawals(
      String who,
      ChangeWithdrawals.Builder records,
      Withdrawals.Order order,
      WithdrawalsNow ballot) {
    int count =
        (records.getKeys().size() + records.getLinked().size() + records.getHeld().size())
            / Withdrawals.KEY_BYTES;
    Act act =
        new Act(
            who,
            "withdraw",
            count + (count == 1 ? " patient" : " patients"),
            order == Withdrawals.Order.HIDE
                ? List.of()
                : List.of(order.name().toLowerCase(Locale.ROOT)),
            List.of());
    ChangeWithdrawals.Builder change =
        records.setOrder(order.name()).setBallot(ballot.getBallot()).setEpoch(ballot.getEpoch());
    Command.Builder command = Command.newBuilder().setChangeWithdrawals(change);
    if (order != Withdrawals.Order.UNDO) {
      // The turn must still hold: an erasure beats any ballot, and a withdrawal would lose unseen
      // to
      // the undo of a linked record.
      command.setIntent(intentOf(change.getKeys().toByteArray(), order));
    }
    act(act, command);
  }

  private static Intent.Builder intentOf(byte[] patients, Withdrawals.Order order) {
    Intent.Builder intent = Intent.newBuilder().setHides(order != Withdrawals.Order.UNDO);
    ByteBuffer hashes = ByteBuffer.wrap(patients);
    IntStream.range(0, patients.length / Withdrawals.KEY_BYTES)
        .map(i -> hashes.getInt(i * Withdrawals.KEY_BYTES) >>> (Integer.SIZE - GROUP_BITS))
        .distinct()
        .forEach(intent::addGroups);
    return intent;
  }

  /** It changes no withdrawal, and is not audited. */
  public void changeLinks(String site, ChangeLinks change) {
    ledger.callOnce(about(site).setChangeLinks(change));
  }

  private Result act(String who, String kind, String subject, Command.Builder command) {
    Act act =
        command.getSite().isEmpty()
            ? Act.onNetwork(who, kind, subject)
            : Act.onSite(who, kind, subject);
    return act(act, command);
  }

  private Result act(Act act, Command.Builder command) {
    return ledger.call(keys.get().putOn(command.addAudit(trail.entryFor(act)), act));
  }

  private static Command.Builder about(String site) {
    return Command.newBuilder().setSite(site);
  }
}
