package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.model.Refusal.Kind.BAD_INPUT;
import static org.halvern.model.Refusal.Kind.UNAVAILABLE;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Names;
import org.halvern.model.Directory;
import org.halvern.model.Snapshot;
import org.junit.jupiter.api.Test;

class DirectoryTest extends ThreeSites {
  @Test
  void localNumbersAreDenseAndNeverChange() {
    assertThat(register(a, "7", "007", "7", "é")).containsExactly(0, 1, 0, 2);
    assertThat(register(b, "é", "x")).containsExactly(0, 1);
    ledger.deliverAllAgain();
    ledger.restartFromCheckpoint();
    assertThat(register(a, "x", "é", "007")).containsExactly(3, 2, 1);
    assertThat(register(a)).isEmpty();
  }

  @Test
  void aSnapshotTellsThatAnotherSiteNowKnowsAPatientThoughThisOneIsUnchanged() {
    try (DirectoryFollower follower = new DirectoryFollower(ledger)) {
      register(a, "p");
      a.write();
      Snapshot before = ledger.newest();
      assertThat(follower.covering(before, Ledger.TIMEOUT).join().networkNumbers("b")).isEmpty();

      register(b, "p");
      b.write();
      Snapshot after = ledger.newest();
      assertThat(after.sites().get("a")).isEqualTo(before.sites().get("a"));
      assertThat(after.sites().get("b").patientCount()).isEqualTo(1);
      Directory directory = follower.covering(after, Ledger.TIMEOUT).join();
      assertThat(directory.networkNumbers("b")[0]).isEqualTo(directory.networkNumbers("a")[0]);
    }
  }

  @Test
  void aFollowerThatCannotCatchUpDeclines() {
    register(a, "p");
    a.write();
    Ledger away =
        (_, timeout) -> {
          throw Messages.noAnswer(timeout, "");
        };
    try (DirectoryFollower follower = new DirectoryFollower(away)) {
      Snapshot snapshot = ledger.newest();
      assertRefused(UNAVAILABLE, () -> follower.covering(snapshot, Duration.ofMillis(50)).join());
    }
  }

  @Test
  void aFollowerThatKeptUpAndOneRebuiltFromNothingBothMatchWhatSitesWereTold() {
    Random random = new Random(3);
    Map<SiteLog, Map<String, Integer>> told = new HashMap<>();
    try (DirectoryFollower keptUp = new DirectoryFollower(ledger)) {
      for (int round = 0; round < 9; round++) {
        SiteLog site = List.of(a, b, c).get(round % 3);
        List<String> names = random.ints(30_000, 0, 200_000).mapToObj(n -> "patient-" + n).toList();
        int[] numbers = site.ledger.register(names).join();
        for (int i = 0; i < numbers.length; i++) {
          told.computeIfAbsent(site, _ -> new HashMap<>()).put(names.get(i), numbers[i]);
        }
        site.write();
        keptUp.covering(ledger.newest(), Ledger.TIMEOUT).join();
      }
      assertMatches(keptUp, told);
    }
    ledger.restartFromCheckpoint();
    try (DirectoryFollower rebuilt = new DirectoryFollower(ledger)) {
      assertMatches(rebuilt, told);
    }
  }

  @Test
  void malformedNamesAreRefused() {
    Command.Builder bad =
        Command.newBuilder().setSite("a").setRegister(Names.newBuilder().addLengths(3));
    assertRefused(BAD_INPUT, () -> ledger.call(bad));
  }

  private void assertMatches(Directories follower, Map<SiteLog, Map<String, Integer>> told) {
    Directory directory = follower.covering(ledger.newest(), Ledger.TIMEOUT).join();
    Set<String> everyone = new HashSet<>();
    told.forEach(
        (site, numbers) -> {
          assertThat(newest(site).patientCount()).isEqualTo(numbers.size());
          int[] network = directory.networkNumbers(site.name);
          numbers.forEach(
              (name, local) -> {
                assertThat(directory.name(network[local])).isEqualTo(name);
                everyone.add(name);
              });
        });
    assertThat(directory.patientCount()).isEqualTo(everyone.size());
  }

  private static int[] register(SiteLog site, String... names) {
    return site.ledger.register(List.of(names)).join();
  }
}
