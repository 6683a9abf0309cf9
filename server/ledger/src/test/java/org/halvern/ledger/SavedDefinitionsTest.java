package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Definition;
import org.halvern.ledger.wire.ReadAudit;
import org.halvern.ledger.wire.Review;
import org.halvern.model.Refusal;
import org.halvern.model.SavedDefinition;
import org.halvern.node.auth.Principal;
import org.junit.jupiter.api.Test;

class SavedDefinitionsTest extends ThreeSites {
  @Test
  void aVersionIsNewUnlessTheNewestHasItsTextAndRetriesChangeNothing() {
    assertThat(List.of(save("x", "1"), save("x", "1"), save("x", "2"), save("x", "1")))
        .hasToString("[x@1, x@1, x@2, x@3]");
    assertThat(save("x-2", "1")).hasToString("x-2@1");
    ledger.deliverAllAgain();
    ledger.restartFromCheckpoint();
    assertThat(definitions().list(List.of(), true))
        .map(one -> one.id() + "=" + one.query())
        .containsExactly("x@3=1", "x@2=2", "x@1=1", "x-2@1=1");
    assertThat(definitions().newest("x")).contains(new SavedDefinition.Id("x", 3));
    assertThat(definitions().newest("x-")).isEmpty();
    assertThat(ledger.audit.read("", ReadAudit.newBuilder().setLimit(9).build()).getEntriesList())
        .map(AuditEntry::getSubject)
        .containsExactly("x-2@1", "x@3", "x@2", "x@1", "x@1");
  }

  @Test
  void aPassingRefusalIsNotKeptForTheRetry() {
    RequestKey key = RequestKey.fresh();
    ledger.review(Review.newBuilder().setAfterRestart(true));
    Refusals.assertRefused(Refusal.Kind.UNAVAILABLE, () -> save("x", "1", key));

    ledger.review(Review.newBuilder().setWitnessed(true));

    assertThat(save("x", "1", key)).hasToString("x@1");
  }

  @Test
  void longTextsAreFoundAndSearchedOverSeveralPages() {
    List<SavedDefinition.Id> ids =
        IntStream.range(0, 7)
            .mapToObj(i -> save("d" + i, "Été" + i + " ".repeat(300_000)))
            .toList();
    List<SavedDefinition.Id> wanted = new ArrayList<>(ids);
    wanted.add(3, new SavedDefinition.Id("d0", 2));
    List<SavedDefinition.Id> found = new ArrayList<>();
    definitions().find(wanted, one -> found.add(one.id()));
    assertThat(found).isEqualTo(ids);
    assertThat(definitions().list(List.of(), true)).map(SavedDefinition::id).isEqualTo(ids);
    assertThat(definitions().list(List.of("éTÉ6", "ADA"), false))
        .map(one -> one.id() + one.query())
        .containsExactly("d6@1");
    assertThatThrownBy(() -> save("big", "é".repeat(SavedDefinition.MAX_BYTES / 2 + 1)))
        .hasMessageContaining("at most 1 MiB");
  }

  @Test
  void aLostVersionsNumberNeverStandsForAnotherText() {
    save("x", "kept");
    Path backup = ledger.copy();
    save("x", "lost");
    save("y", "lost");
    ledger.rollBackTo(backup);
    ledger.review(Review.newBuilder().setAfterRestart(true).setWitnessed(false));
    assertThatThrownBy(() -> save("x", "other")).hasMessageContaining("half of the sites");
    ledger.review(Review.newBuilder().setLostEntries(true).setWitnessed(true));
    assertThatThrownBy(() -> save("x", "other")).hasMessageContaining("rebuild-ledger");
    ledger.rebuild(0, "a", "b", "c");
    c.report();
    assertThatThrownBy(() -> save("x", "other")).hasMessageContaining("most sites");
    b.report();
    assertThat(List.of(save("x", "kept"), save("x", "other"), save("y", "other")))
        .hasToString("[x@1, x@10001, y@10001]");
  }

  @Test
  void aReservedVersionIsUnreadableAndGoesToNoOtherText() {
    Definition.Builder draft =
        Definition.newBuilder().setName("x").setQuery("reserved").setWho("ada");
    ledger.call(Command.newBuilder().setReserveDefinition(draft));
    ledger.restartFromCheckpoint();

    assertThat(definitions().newest("x")).isEmpty();
    assertThat(save("x", "other")).hasToString("x@2");
  }

  private SavedDefinitions definitions() {
    return new SavedDefinitions(ledger, ledger.audit);
  }

  private SavedDefinition.Id save(String name, String query) {
    return save(name, query, RequestKey.fresh());
  }

  private SavedDefinition.Id save(String name, String query, RequestKey key) {
    var ada = new Principal("ada", List.of(), Optional.empty(), 1);
    return definitions().save(name, query, ada, key);
  }
}
