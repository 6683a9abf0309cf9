package org.halvern.ledger.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.ledger.Act;
import org.halvern.ledger.AuditTrail;
import org.halvern.ledger.RequestKey;
import org.halvern.ledger.TurnRoute;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Mentions;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Rebuild;
import org.halvern.ledger.wire.Restores;
import org.halvern.ledger.wire.Result;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;
import org.halvern.replication.BackupFile;
import org.halvern.replication.Mark;
import org.halvern.replication.Replica;
import org.halvern.replication.Replicas;

/**
 * The ledger's backup, and the two steps of {@code halvern rebuild-ledger}: one at every ledger
 * node, then one at the leader.
 */
record RebuildRoutes(
    NodeContext node,
    Replica replica,
    LedgerMachine machine,
    SiteWitness witness,
    WitnessQuorum witnesses,
    Reviewer reviewer,
    AuditTrail trail,
    Path scratch) {
  /** Versions must stay exact as a 64-bit float, which many JSON readers use. */
  private static final int MAX_EPOCH = 4096;

  private static final int MAX_BODY_BYTES = 4096;

  void addTo(HttpServer http) {
    http.post("/v1/admin/rebuild/allow?ticket", Permission.ADMIN, (request, _) -> allow(request));
    http.post(HttpServer.REBUILD_TURNS_PATH, Permission.ADMIN, (request, _) -> giveTurn(request));
    http.post("/v1/admin/rebuild", Permission.ADMIN, this::rebuild);
    http.get("/v1/admin/backup", Permission.ADMIN, this::backUp);
  }

  private void backUp(Context request, Principal who) throws IOException {
    Act act = Act.onNetwork(who.name(), "backup-ledger", "the ledger");
    reviewer.commit(
        Command.newBuilder().setNote(Nothing.getDefaultInstance()).addAudit(trail.entryFor(act)));
    BackupFile.send(request, node, replica, scratch, Files::copy, UnaryOperator.identity());
  }

  /**
   * An empty node still joins a peer that has a history, and founds only if all say they have none.
   */
  private void allow(Context request) throws IOException {
    witness.waive(Optional.ofNullable(request.queryParam("ticket")));
    Replicas.bootstrapAgain(node.dataDir());
    Json.send(request, 200, Map.of("allowed", true));
  }

  /** A ledger that needs a rebuild may be unable to give an ordinary turn. */
  private void giveTurn(Context request) {
    requireLead();
    var _ = reviewer.commit(Command.newBuilder().setNote(Nothing.getDefaultInstance()));
    // It names the first snapshot, so an expiry that is sent with it spares them all.
    TurnRoute.send(request, machine.seal(replica.applied()), 1);
  }

  private void requireLead() {
    if (!replica.isLeader() || !machine.isFounded() || reviewer.isDue()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, node.self().name() + " does not lead the ledger");
    }
  }

  private void rebuild(Context request, Principal who) throws IOException {
    JsonNode body =
        Json.readObject(request, MAX_BODY_BYTES, List.of("voidTokens", "afterEpoch", "lostSecret"));
    JsonNode after = body.path("afterEpoch");
    if (!after.isMissingNode()
        && !(after.isInt() && after.asInt() >= 0 && after.asInt() < MAX_EPOCH)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "\"afterEpoch\" must be a whole number from 0 to " + (MAX_EPOCH - 1));
    }
    if (!body.path("voidTokens").booleanValue()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "a rebuild voids every issued token; to go on, give \"voidTokens\": true");
    }
    RequestKey key = RequestKey.required(request);
    requireLead();
    node.config().refresh();
    var testimonies = SiteWitness.poll(node, node.cluster().nodes(), SiteWitness.LONG_TIMEOUT);
    Set<String> expected = Mentions.sites(witnesses.expectedAfter(testimonies));
    List<String> sites =
        Stream.concat(node.cluster().sites().stream(), expected.stream()).distinct().toList();
    Set<String> unbroken = witnesses.unbrokenAmong(testimonies);
    boolean mayLoseWithdrawals = !witnesses.sufficesToTrust(unbroken, expected);
    int highestEpoch =
        testimonies.values().stream()
            .flatMapToInt(
                heard -> IntStream.of(heard.getSeen().getEpoch(), heard.getEnrolment().getEpoch()))
            .filter(epoch -> epoch < MAX_EPOCH)
            .reduce(after.asInt(), Math::max);
    Act act =
        new Act(
            who.name(),
            "rebuild-ledger",
            "entries in the gap before this one may be lost"
                + (mayLoseWithdrawals ? ", and so may withdrawals that no site has kept" : ""),
            List.of(),
            sites);
    // A repeat is the same request, though other sites may have answered this time.
    Command command =
        key.putOn(Command.newBuilder(), Act.onNetwork(who.name(), act.kind(), "the ledger"))
            .setRebuild(
                Rebuild.newBuilder()
                    .setHighestEpoch(highestEpoch)
                    .addAllSites(sites)
                    .addAllRestores(Restores.in(testimonies))
                    .addAllForgetfulSites(
                        sites.stream().filter(site -> !unbroken.contains(site)).toList())
                    .setLostSecret(body.path("lostSecret").booleanValue()))
            .addAudit(trail.entryFor(act))
            .build();
    var facts = new CommandFacts(node.directory(), replica, reviewer);
    Result result = reviewer.commit(facts.withTurnChecked(facts.withKey(command)).toBuilder());
    Mark applied = replica.applied();
    if (result.hasRefused()) {
      throw new Refusal(Refusal.Kind.CONFLICT, result.getRefused().getMessage());
    }
    var _ = witnesses.tell(Duration.ofSeconds(1));
    // It does without the silent sites, so it cannot need them.
    if (witnesses.includeSite(testimonies)
        && !new Safekeeping(node, replica, machine, reviewer, witnesses).keepSpareCopy(applied)) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, Safekeeping.NO_SPARE_COPY);
    }
    Json.send(
        request,
        200,
        Map.of("epoch", result.getNumber(), "mayLoseWithdrawals", mayLoseWithdrawals));
  }
}
