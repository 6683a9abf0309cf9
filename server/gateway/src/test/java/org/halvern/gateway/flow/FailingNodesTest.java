package org.halvern.gateway.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single replicas, gateways and connections fail, or run short of memory. */
@SuppressWarnings("FutureReturnValueIgnored") // A lost outcome shows in the results.
class FailingNodesTest extends SmallNetwork {
  private final Refusal noMemory = new Refusal(ErrorCode.SHORT_OF_MEMORY, "no memory");

  @Test
  void aSiteBehindDeadConnectionsIsReachedOverNewOnesAndIsNeverDown() {
    each(A, node -> node.connectionsDead = true);
    SimulatedNetwork.Result result = ask();
    assertThat(result.missing()).isEmpty();
    assertThat(result.took()).isLessThan(FlowSettings.DOWN);

    each(A, node -> node.connectionsDead = true);
    for (int tick = 0; tick < 100; tick++) {
      network.time.pass(100 * MS);
      assertThat(gateway.flow.health().downAmong(List.of(A))).isEmpty();
    }
    assertThat(replicas(A)).noneMatch(node -> node.connectionsDead);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteWhoseConnectionsAreResetIsNotDownWhileItIsDialledAgain(boolean dialHangs) {
    each(A, node -> node.connectionsDead = true);
    after(1500 * MS, A, node -> node.machine.delay = 300 * MS);
    after(1500 * MS, A, node -> node.resetConnections(dialHangs));
    assertThat(ask().missing()).isEmpty();
  }

  @Test
  void theLastReplicaServesWhenOneIsDeadAndOneDeclines() {
    replicas(A).get(0).kill();
    replicas(A).get(1).refusal = new Refusal(ErrorCode.UNAVAILABLE, "behind");
    assertThat(ask().missing()).isEmpty();
    assertThat(network.runs).containsExactly(Set.of());
  }

  @Test
  void pausedReplicasAreHedgedAndThenAvoided() {
    replicas(A).subList(0, 2).forEach(node -> node.pause(100 * SECOND));
    SimulatedNetwork.Result first = ask();
    assertThat(first.missing()).isEmpty();
    assertThat(first.took()).isLessThan(SECOND);
    network.time.pass(2 * SECOND);
    assertThat(ask().took()).isLessThan(120 * MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aReplicaThatAnswersPingsButLagsItsRoundIsHedgedLongBeforeItIsStuck(int replica) {
    hang(replicas(A).get(replica));
    SimulatedNetwork.Result result = ask();
    assertThat(result.missing()).isEmpty();
    assertThat(result.took()).isLessThan(200 * MS);
  }

  @Test
  void workThatIsLongAtEverySiteIsNotRepeated() {
    List.of(A, B, C).forEach(site -> each(site, node -> node.slowness = 5000));
    assertThat(ask().missing()).isEmpty();
    assertThat(requestsAt(A)).isEqualTo(PARTS * PLAIN.rounds());
  }

  @Test
  void aRefusalOfTheQueryItselfIsNotRetried() {
    each(A, node -> node.refusal = new Refusal(ErrorCode.EXPIRED, "expired"));
    assertThat(ask().refusal()).isEqualTo(ErrorCode.EXPIRED);
    assertThat(requestsAt(A)).as("one for each part").isEqualTo(PARTS);
  }

  @Test
  void aSiteThatIsShortOfMemoryIsAskedAgainAndNeverNamed() {
    each(A, node -> node.refusal = noMemory);
    assertThat(ask().refusal()).isEqualTo(ErrorCode.OUT_OF_TIME);
    after(4 * SECOND, A, node -> node.refusal = null);
    assertThat(ask().missing()).isEmpty();
    assertThat(network.runs).containsExactly(Set.of());
  }

  @Test
  void aPartThatIsRefusedMemoryGoesToAnotherGateway() {
    gateway.refusal = noMemory;
    SimulatedNetwork.Result result = ask();
    assertThat(result.missing()).isEmpty();
    assertThat(result.took()).isLessThan(200 * MS);
  }

  @Test
  void whileEveryGatewayIsShortOfMemoryPartsAreTriedAgainAndNoMoreQueriesStart() {
    network.gateways.forEach(each -> each.refusal = noMemory);
    for (int i = 0; i < 3; i++) {
      submit();
    }
    network.time.pass(3 * SECOND);
    assertThat(gateway.flow.admission.count(/* started= */ false, /* heavy= */ false)).isOne();
    network.gateways.forEach(each -> each.refusal = null);
    network.time.pass(SECOND);
    assertThat(network.results).hasSize(3).allMatch(result -> result.missing().isEmpty());
  }

  @Test
  void aPartThatIsTooLargeForAnyMemoryEndsTheQueryAtOnce() {
    gateway.refusal = new Refusal(ErrorCode.TOO_COSTLY, "narrow it");
    SimulatedNetwork.Result result = ask();
    assertThat(result.refusal()).isEqualTo(ErrorCode.TOO_COSTLY);
    assertThat(result.took()).isZero();
  }

  @Test
  void theWorkOfAGatewayThatCannotHearTheSitesIsDoneHere() {
    network.gateways.getLast().cutOff = true;
    SimulatedNetwork.Result result = ask();
    assertThat(result.missing()).isEmpty();
    assertThat(result.took()).isLessThan(SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sitesThatOnlyAnotherGatewayReachesAreNeverMissing(boolean refused) {
    gateway.cutOff = !refused;
    gateway.refusedBy = refused ? replicas(A) : List.of();
    SimulatedNetwork.Result first = ask();
    assertThat(first.missing()).isEmpty();
    assertThat(first.took()).isLessThan(2 * SECOND);
    network.time.pass(2 * FlowSettings.DOWN);
    SimulatedNetwork.Result later = ask();
    assertThat(later.missing()).isEmpty();
    assertThat(later.took()).isLessThan(200 * MS);
    assertThat(gateway.flow.health().reachedThroughOthers()).contains(A);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suchASiteIsSoonMissingOnceItOrThatGatewayDies(boolean siteDies) {
    gateway.refusedBy = replicas(A);
    network.time.pass(2 * SECOND);
    (siteDies ? replicas(A) : List.of(network.gateways.getLast())).forEach(SimulatedNode::kill);
    SimulatedNetwork.Result result = ask();
    assertThat(result.missing()).containsExactly(A);
    assertThat(result.took()).isLessThan(SECOND);
  }
}
