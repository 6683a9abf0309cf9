package org.halvern.site.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.halvern.ledger.Coverage;
import org.halvern.ledger.SiteLedger;
import org.halvern.ledger.SiteReport;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.Deadline;
import org.halvern.replication.Mark;
import org.halvern.site.state.SiteState;
import org.halvern.storage.StoreOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ledger that has lost entries must not get a contradiction into the site's log. */
final class RegistrarTest {
  @TempDir private Path folder;
  private SiteState state;

  @BeforeEach
  void knowOnePatient() throws IOException {
    state = new SiteState(folder, new StoreOptions(64, 1000, 1 << 20, false), _ -> {});
    state.restore(folder, Mark.START);
    state.contents().store().patients().register("known", 0);
  }

  @AfterEach
  void close() {
    state.close();
  }

  @Test
  void numbersThatAgreeWithTheTableAreTaken() {
    Registrar registrar = registrarTold(Map.of("known", 0, "new", 1));
    assertThat(register(registrar, "new", "known")).containsExactly(1, 0);
    assertThat(registrar.numbersOf(List.of("known", "new"))).containsExactly(0, 1);
  }

  @Test
  void anotherPatientsNumberIsRefusedInAWriteAndInALoad() {
    Registrar registrar = registrarTold(Map.of("fine", 1, "new", 0));
    assertRefused(() -> register(registrar, "fine", "new"));
    assertRefused(() -> registrar.numbersOf(List.of("fine", "new")));
  }

  @Test
  void aSecondNumberForAKnownPatientIsRefused() {
    assertRefused(() -> register(registrarTold(Map.of("known", 1)), "known"));
  }

  private static void assertRefused(Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> assertThat(refusal.kind()).isEqualTo(Refusal.Kind.UNAVAILABLE))
        .hasMessageContaining("the ledger has forgotten patients");
  }

  private static int[] register(Registrar registrar, String... patients) {
    return registrar.register(List.of(patients), Deadline.after(Duration.ofMinutes(1)));
  }

  private Registrar registrarTold(Map<String, Integer> numbers) {
    return new Registrar(state, new FixedNumbers(numbers));
  }

  private record FixedNumbers(Map<String, Integer> numbers) implements SiteLedger {
    @Override
    public CompletableFuture<int[]> register(List<String> patients) {
      return CompletableFuture.completedFuture(
          patients.stream().mapToInt(name -> Objects.requireNonNull(numbers.get(name))).toArray());
    }

    @Override
    public CompletableFuture<Coverage> report(SiteReport report, Lineage lineage) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<SiteVersion> floor() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> withdraw(String correctionId) {
      throw new UnsupportedOperationException();
    }
  }
}
