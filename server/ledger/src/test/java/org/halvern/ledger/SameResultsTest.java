package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Outcome;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.model.Refusal;
import org.halvern.model.Withdrawals;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Mixes the acts that other tests try apart, beside a {@link TwinLedger} that often restarts. */
class SameResultsTest extends ThreeSites {
  private static final int STEPS = 150;

  private final List<String> snapshots = new ArrayList<>();
  private List<SiteLog> sites;
  private List<SiteLog> backups;
  private Random random;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReplicaGivesEachCommandOneResult(long seed) throws IOException {
    random = new Random(seed);
    ledger.addTwin(12, seed);
    sites = new ArrayList<>(List.of(a, b, c));
    sites.forEach(SiteLog::write);
    backups = new ArrayList<>(sites.stream().map(site -> site.fork(site.ledger)).toList());
    snapshots.add(ledger.newest().id());
    int refused = 0;
    for (int step = 0; step < STEPS; step++) {
      try {
        act(random.nextInt(sites.size()));
      } catch (Refusal | CompletionException e) {
        assertThat(e instanceof Refusal ? e : e.getCause()).isInstanceOf(Refusal.class);
        refused++;
      }
    }
    assertThat(STEPS - refused).as("the acts that counted").isGreaterThan(STEPS / 4);
    ledger.assertTwinHasTheSameContents();
  }

  private void act(int place) {
    SiteLog site = sites.get(place);
    String name = "n" + random.nextInt(8);
    switch (random.nextInt(22)) {
      case 0, 1 ->
          site.appendPatients(
              List.of(name + site.now().position(), "p" + site.now().patientCount()));
      case 2, 3, 4 ->
          site.appendPart(name, random.nextInt(2), site.name, sites.get((place + 1) % 3).name);
      case 5 -> site.withdraw(name);
      case 6 -> erase(site);
      case 7 -> ledger.pass(Duration.ofHours(random.nextInt(100)));
      case 8 -> ledger.admin.pin("admin", any(snapshots), name);
      case 9 -> ledger.admin.release("admin", any(snapshots));
      case 10 -> ledger.admin.expire("admin", Duration.ofDays(random.nextInt(3)));
      case 11 -> ledger.admin.createToken("admin", StoredToken.newBuilder().setName(name).build());
      case 12 -> ledger.admin.revokeToken("admin", name);
      case 13 ->
          ledger.admin.takeBallot(
              "admin", Withdrawals.keysOf(List.of(name)), Withdrawals.Order.ERASE);
      case 14 -> ledger.send(any(ledger.log), Ledger.TIMEOUT);
      case 15 -> backups.set(place, site.fork(site.ledger));
      case 16 -> restore(place);
      case 17 -> ledger.call(Command.newBuilder().setSweepNames(Nothing.getDefaultInstance()));
      case 18 ->
          ledger.call(
              Command.newBuilder()
                  .setSite(site.name)
                  .setReadNames(0)
                  .addAudit(ledger.audit.entryFor(Act.onSite("admin", "names", site.name))));
      case 19 -> ledger.call(Command.newBuilder().setReadAuditAfter(0));
      default -> snapshots.add(ledger.newest().id());
    }
    if (random.nextBoolean()) {
      SiteLog reporter = any(sites);
      reporter.report().getOutcomesList().stream()
          .filter(outcome -> outcome.getState() != Outcome.State.WAITING)
          .forEach(reporter::settle);
    }
  }

  private void erase(SiteLog site) {
    if (site.now().patientCount() > 0) {
      site.erase(random.nextInt(site.now().patientCount()));
    }
  }

  private void restore(int place) {
    SiteLog backup = backups.get(place);
    SiteReport left = backup.now();
    ledger.admin.acceptLoss(
        "admin",
        backup.name,
        ledger.admin.standing(backup.name).getVersion().getVersion(),
        Holdings.newBuilder()
            .setPoint(left.point())
            .setLosses(left.enrolment().getLosses())
            .build());
    sites.set(place, backup.fork(backup.ledger));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
