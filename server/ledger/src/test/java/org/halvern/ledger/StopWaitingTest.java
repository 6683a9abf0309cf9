package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Definition;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Review;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.model.Withdrawals;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a power cut, site c stays down. */
class StopWaitingTest extends ThreeSites {
  @BeforeEach
  void write() {
    Stream.of(a, b, c).forEach(SiteLog::write);
  }

  @Test
  void theOthersAnswerThoughTheDeadSiteIsNotRetired() {
    cutPower();
    assertThat(newestCut().withheldSites()).containsExactlyInAnyOrder("a", "b");

    consent();
    ledger.restartFromCheckpoint();

    assertThat(newestCut().withheldSites()).isEmpty();
    assertThat(newestCut().goneSites()).containsExactly("c");
    assertThat(newestCut().snapshot().hasUnknownSites()).isTrue();
    assertThat(ledger.admin.tokens().getTokensList()).isEmpty();
    assertThat(ledger.admin.standing("a").getHasAllWithdrawals()).isFalse();
  }

  @Test
  void neitherTheConsentNorALateCopyCoversTheNextRestart() {
    cutPower();
    LedgerAdmin late = ledger.inNewTurn();
    consent();

    cutPower();

    assertThatThrownBy(() -> late.stopWaiting("admin", List.of()))
        .hasMessageContaining("restarted since");
    assertThat(ledger.admin.withdrawals().getInDoubt()).isTrue();
  }

  @Test
  void aProvenLossEndsTheConsentUntilARebuild() {
    cutPower();
    consent();

    ledger.review(
        Review.newBuilder().setLostEntries(true).addForgottenSites("c").setWitnessed(false));
    assertThat(ledger.admin.withdrawals().getInDoubt()).isTrue();
    assertThatThrownBy(this::consent).hasMessageContaining("rebuild-ledger");

    ledger.restored.addAll(List.of("a", "b"));
    ledger.rebuild(0);
    Stream.of(a, b).forEach(SiteLog::write);
    assertThat(newestCut().withheldSites()).containsExactlyInAnyOrder("a", "b");
    consent();
    assertThat(newestCut().goneSites()).containsExactly("c");
  }

  @Test
  void aForgottenUndoDoesNotBeatANewWithdrawal() {
    Path copy = ledger.copy();
    long forgotten = ballot(Withdrawals.Order.UNDO);
    ledger.rollBackTo(copy);
    cutPower();
    consent();

    assertThat(ballot(Withdrawals.Order.HIDE)).isGreaterThan(forgotten);
  }

  @Test
  void theConsentGivesNoVersionThatTheSilentSiteMayKnowOf() {
    Definition.Builder draft = Definition.newBuilder().setName("study").setWho("ada");
    Path copy = ledger.copy();
    ledger.call(Command.newBuilder().setSaveDefinition(draft.setQuery("first")));
    ledger.rollBackTo(copy);
    cutPower();
    consent();
    Command.Builder second = Command.newBuilder().setSaveDefinition(draft.setQuery("second"));

    assertThatThrownBy(() -> ledger.call(second)).hasMessageContaining("rebuild-ledger");

    ledger.restored.addAll(List.of("a", "b"));
    ledger.rebuild(0);
    Stream.of(a, b).forEach(SiteLog::write);
    assertThat(ledger.call(second).getDefinition().getVersion()).isEqualTo(10_001);
  }

  @Test
  void aLedgerThatIsSureTakesNoConsent() {
    assertThatThrownBy(this::consent).hasMessageContaining("nothing was given up");
  }

  @Test
  void onlyATokenThatWasFirstAskedForSinceTheRestartIsTrustedMeanwhile() {
    create(ledger.inNewTurn(), "old");
    LedgerAdmin late = ledger.inNewTurn();
    cutPower();

    create(late, "late");
    create(ledger.inNewTurn(), "old");
    create(ledger.inNewTurn(), "new");
    assertThat(trustedTokens()).containsExactly("new");

    cutPower();
    assertThat(trustedTokens()).isEmpty();
  }

  private static void create(LedgerAdmin admin, String name) {
    admin.createToken("admin", StoredToken.newBuilder().setName(name).setHash(name).build());
  }

  private Stream<String> trustedTokens() {
    Command.Builder read = Command.newBuilder().setReadTokens(Nothing.getDefaultInstance());
    return ledger.call(read.setTakesNewTokens(true)).getTokenList().getTokensList().stream()
        .map(StoredToken::getName);
  }

  private long ballot(Withdrawals.Order order) {
    return ledger.admin.takeBallot("admin", Withdrawals.keysOf(List.of("p")), order).getBallot();
  }

  private void consent() {
    ledger.inNewTurn().stopWaiting("admin", List.of());
  }

  private void cutPower() {
    ledger.review(
        Review.newBuilder()
            .setAfterRestart(true)
            .addAllConfirmedSites(List.of("a", "b"))
            .setWitnessed(false));
  }

  private Snapshots.Found newestCut() {
    return ledger.snapshots.find(ledger.newest().id(), Ledger.TIMEOUT).join();
  }
}
