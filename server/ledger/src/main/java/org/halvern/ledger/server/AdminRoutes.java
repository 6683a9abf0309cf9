package org.halvern.ledger.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.halvern.ledger.LedgerAdmin;
import org.halvern.ledger.RequestKey;
import org.halvern.ledger.wire.AcceptLoss;
import org.halvern.ledger.wire.Floors;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.Mentions;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.Overview;
import org.halvern.ledger.wire.Recoveries;
import org.halvern.ledger.wire.Standing;
import org.halvern.ledger.wire.WithdrawalsNow;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;

/** The admin's HTTP routes, which any ledger node serves. */
final class AdminRoutes {
  private static final Duration MOST_WAIT_FOR_REPORT = Duration.ofSeconds(8);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int MAX_BODY_BYTES = 4096;
  private static final long MAX_AGE_SECONDS = Duration.ofDays(36_500).toSeconds();

  private final NodeContext node;
  private final LedgerAdmin admin;
  private final WitnessQuorum witnesses;
  private final Duration retention;

  AdminRoutes(NodeContext node, LedgerAdmin admin, WitnessQuorum witnesses, Duration retention) {
    this.witnesses = witnesses;
    this.node = node;
    this.admin = admin;
    this.retention = retention;
  }

  void addTo(HttpServer http) {
    http.get("/v1/admin/ledger", Permission.ADMIN, (request, _) -> overview(request));
    http.route(HandlerType.PUT, "/v1/admin/sites/{site}", Permission.ADMIN, this::addSite);
    http.post("/v1/admin/sites/{site}/retire", Permission.ADMIN, this::retireSite);
    http.post("/v1/admin/sites/{site}/accept-loss", Permission.ADMIN, this::acceptLoss);
    http.post("/v1/admin/sites/{site}/finish-recovery", Permission.ADMIN, this::finishRecovery);
    http.route(HandlerType.PUT, "/v1/admin/pins/{snapshot}", Permission.ADMIN, this::pin);
    http.delete("/v1/admin/pins/{snapshot}", Permission.ADMIN, this::release);
    http.post("/v1/admin/expire", Permission.ADMIN, this::expire);
  }

  private void overview(Context request) {
    Overview overview = admin.overview();
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("newestSnapshot", overview.getNewestSnapshotId())
            .put("retainedSnapshots", overview.getRetainedSnapshots())
            .put(
                "patients",
                overview.getSitesList().stream()
                    .mapToLong(site -> site.getVersion().getPatientCount())
                    .sum())
            .put("epoch", overview.getDoubts().getEpoch());
    body.putPOJO("missingSites", LedgerStatus.missingSites(overview.getDoubts()));
    ArrayNode pins = body.putArray("pins");
    overview
        .getPinsList()
        .forEach(
            pin ->
                pins.addObject()
                    .put("snapshot", pin.getSnapshotId())
                    .put("note", pin.getNote())
                    .putPOJO("sites", pin.getSitesList()));
    ArrayNode recorded = body.putArray("recorded");
    overview
        .getRecordedList()
        .forEach(
            held ->
                recorded
                    .addObject()
                    .put("snapshot", held.getSnapshotId())
                    .put("records", held.getRecords())
                    .putPOJO("sites", held.getSitesList()));
    ArrayNode sites = body.putArray("sites");
    overview.getSitesList().forEach(site -> sites.add(describe(site)));
    Json.send(request, 200, body);
  }

  private void addSite(Context request, Principal who) {
    String site = request.pathParam("site");
    node.config().refresh();
    if (node.cluster().replicas(site).isEmpty()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "the configuration of "
              + node.self().name()
              + " has no replica of site "
              + site
              + "; add its replicas there first");
    }
    admin.under(RequestKey.of(request)).addSite(who.name(), site);

    Json.send(request, 200, describe(admin.standing(site)));
  }

  private void retireSite(Context request, Principal who) throws IOException, InterruptedException {
    String site = request.pathParam("site");
    boolean consents = givesUpWithdrawals(request);
    LedgerAdmin once = admin.under(RequestKey.of(request));
    if (!isUnsure() || isRetired(site)) {
      once.retireSite(who.name(), site);
    } else if (consents) {
      once.retireSiteInDoubt(who.name(), site);
    } else {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          ("the ledger has restarted or was rebuilt, and site %s may be the last to know that a"
                  + " patient has withdrawn or a token was revoked. Start the missing sites first."
                  + " If this one is gone for good, give \"loseWithdrawals\": true"
                  + " (--lose-withdrawals), and then repeat all withdrawals and revocations")
              .formatted(site));
    }
    WithdrawalsNow list = admin.withdrawals();
    boolean hasWithdrawals = list.getDigest() != 0 || isUnsure();
    if (hasWithdrawals && !witnesses.spreadWithdrawalsOverTheRest()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "site %s is retired, but must stay in cluster.yaml until most other sites know which patients have withdrawn; repeat this once they are up, or retired too"
              .formatted(site));
    }
    boolean needsSuccessors = hasWithdrawals || mayRelyOnARevocation();
    // A node that has not heard of the retirement would name the site to a rebuilt ledger.
    Set<String> told = witnesses.tell(SiteWitness.LONG_TIMEOUT);
    List<String> others = needsSuccessors ? witnesses.replace(site, told) : List.of();
    Standing now = standingOnce(site, standing -> standing.getUnloggedAtCount() == 0);
    Set<String> unlogged = new TreeSet<>(now.getUnloggedAtList());
    others.forEach(other -> unlogged.addAll(admin.standing(other).getUnloggedAtList()));
    Json.send(
        request, 200, describe(now).putPOJO("unloggedAt", unlogged).putPOJO("leavesWith", others));
  }

  /** Going on without a silent site gives up none of its copies for good. */
  private boolean isUnsure() {
    return admin.withdrawals().getInDoubt() || admin.overview().getStoppedWaiting();
  }

  private static boolean givesUpWithdrawals(Context request) throws IOException {
    return request.contentLength() > 0
        && Json.readObject(request, MAX_BODY_BYTES, List.of("loseWithdrawals"))
            .path("loseWithdrawals")
            .booleanValue();
  }

  /** Refuses a name that the ledger neither knows nor expects. */
  private boolean isRetired(String site) {
    return !Mentions.sites(admin.overview().getDoubts().getExpectedList()).contains(site)
        && admin.standing(site).getRetired();
  }

  private boolean mayRelyOnARevocation() {
    long now = System.currentTimeMillis();
    try {
      return admin.tokens().getTokensList().stream()
          .anyMatch(token -> token.getRevoked() && token.getExpiresMillis() > now);
    } catch (Refusal tokensInDoubt) {
      return true;
    }
  }

  private void acceptLoss(Context request, Principal who) throws IOException, InterruptedException {
    String site = request.pathParam("site");
    Standing lost = admin.standing(site);
    long lostVersion = lost.getVersion().getVersion();
    Overview ledger = admin.overview();
    Optional<Holdings> left = LossSurvey.whatIsLeft(node, lost, ledger);
    if (left.isEmpty()) {
      admin.protectEarlierAct();
      Json.send(request, 200, describe(lost));
      return;
    }
    boolean inDoubt = !Floors.isKnown(lost) && isUnsure();
    if (inDoubt && !givesUpWithdrawals(request)) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          ("the ledger has restarted or was rebuilt, and site %s may have been the last to know that"
                  + " a patient has withdrawn or a token was revoked. Start the other sites first. If"
                  + " that does not help, give \"loseWithdrawals\": true (--lose-withdrawals), and then"
                  + " repeat all withdrawals and revocations since the backup")
              .formatted(site));
    }
    AcceptLoss.Builder loss = LedgerAdmin.lossOf(lostVersion, left.get());
    if (Recoveries.isDue(lost, left.get(), ledger)) {
      loss.setRecoverySteps(Recoveries.begunFrom(left.get().getRecoverySteps()));
    }
    try {
      var _ =
          admin.under(RequestKey.of(request)).acceptLoss(who.name(), site, loss.build(), inDoubt);
    } catch (Refusal refusal) {
      // A command that was sent twice takes effect once, and the second is refused.
      if (admin.standing(site).getLosses() == lost.getLosses()) {
        throw refusal;
      }
      admin.protectEarlierAct();
    }
    // The site gets its new version once it has a leader and has reported what it holds.
    Predicate<Standing> hasReported =
        standing -> !standing.getBehind() && standing.getDoubt().isEmpty();
    Standing now = standingOnce(site, hasReported);
    ObjectNode reply = describe(now).put("reported", hasReported.test(now));
    Json.send(
        request,
        200,
        left.get().getHoldsAskedPoint() ? reply : reply.put("lostVersion", lostVersion));
  }

  private void finishRecovery(Context request, Principal who) throws InterruptedException {
    String site = request.pathParam("site");
    admin.under(RequestKey.of(request).needingTurn()).finishRecovery(who.name(), site);
    Standing now = standingOnce(site, standing -> !standing.getLinking());
    Json.send(request, 200, describe(now).put("linking", now.getLinking()));
  }

  /** The site's standing as soon as it passes the test, or as it is after some seconds. */
  private Standing standingOnce(String site, Predicate<Standing> isFinal)
      throws InterruptedException {
    Deadline giveUp = Deadline.after(MOST_WAIT_FOR_REPORT);
    Standing now = admin.standing(site);
    while (!isFinal.test(now) && !giveUp.passed()) {
      Thread.sleep(POLL);
      now = admin.standing(site);
    }
    return now;
  }

  private void pin(Context request, Principal who) throws IOException {
    JsonNode note = Json.readObject(request, MAX_BODY_BYTES, List.of("note")).path("note");
    if (!note.isMissingNode() && !note.isTextual()) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "\"note\" must be text");
    }
    admin
        .under(RequestKey.of(request))
        .pin(who.name(), request.pathParam("snapshot"), note.asText(""));
    Json.send(request, 200, Map.of("pinned", request.pathParam("snapshot")));
  }

  private void release(Context request, Principal who) {
    admin
        .under(RequestKey.required(request).needingTurn())
        .release(who.name(), request.pathParam("snapshot"));
    Json.send(request, 200, Map.of("released", request.pathParam("snapshot")));
  }

  private void expire(Context request, Principal who) throws IOException {
    JsonNode body = Json.readObject(request, MAX_BODY_BYTES, List.of("olderThanSeconds", "force"));
    JsonNode seconds = body.path("olderThanSeconds");
    Duration olderThan = retention;
    if (!seconds.isMissingNode()) {
      if (!seconds.isIntegralNumber()
          || !seconds.canConvertToLong()
          || seconds.asLong() < 0
          || seconds.asLong() > MAX_AGE_SECONDS) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            "\"olderThanSeconds\" must be a whole number from 0 to " + MAX_AGE_SECONDS);
      }
      olderThan = Duration.ofSeconds(seconds.asLong());
    }
    boolean isForced = olderThan.compareTo(retention) < 0;
    if (isForced && !body.path("force").booleanValue()) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          ("researchers are promised that a snapshot lasts %d days; to expire younger ones all the"
                  + " same, give \"force\": true (--force)")
              .formatted(retention.toDays()));
    }
    RequestKey key = RequestKey.of(request);
    LedgerAdmin once = admin.under(isForced ? key.needingTurn() : key);
    Json.send(request, 200, Map.of("expired", once.expire(who.name(), olderThan)));
  }

  private static ObjectNode describe(Standing site) {
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("site", site.getVersion().getSite())
            .put("version", site.getVersion().getVersion())
            .put("position", site.getVersion().getPoint().getPosition())
            .put("oldestReadablePosition", site.getOldestReadablePosition())
            .put("patients", site.getVersion().getPatientCount())
            .put("lossesAccepted", site.getLosses())
            .put("joining", site.getJoining())
            .put("recovering", Recoveries.isUnderWay(site.getRecoverySteps()))
            .put("retired", site.getRetired());
    body.put("waitingParts", site.getWaitingParts());
    ArrayNode oldest = body.putArray("waitingCorrections");
    site.getOutcomesList().stream()
        .filter(part -> part.getState() == Outcome.State.WAITING)
        .forEach(part -> oldest.add(part.getCorrectionId()));
    return body;
  }
}
