package org.halvern.ledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StalledErasureTest {
  private static final String PATH = "/v1/admin/withdrawals";
  private static final String ORDER = "{\"patients\": [\"p\"], \"%s\": true}";

  @Test
  void oneWithNoTurnLosesToAnUndoThatIsSentWhileItWaitsForTheSites(@TempDir Path folder)
      throws IOException {
    try (LedgerCluster cluster = new LedgerCluster(folder, List.of("a"))) {
      var isFirstCall = new AtomicBoolean(true);
      var undone = new CompletableFuture<Integer>();
      BooleanSupplier keepAfterTheUndo =
          () -> !isFirstCall.getAndSet(false) || undone.complete(undo(cluster));
      cluster.client("a-1").witnessWithdrawals(() -> 0, keepAfterTheUndo, () -> true);

      var erasure =
          cluster.httpWith("ledger-1", "POST", PATH, ORDER.formatted("erase"), "Accept", "*/*");

      assertThat(erasure.body()).contains("overtaken");
      assertThat(undone.join()).isEqualTo(200);
      assertThat(LedgerCluster.field(cluster.http("ledger-1", "GET", PATH, ""), "erased"))
          .isEqualTo("0");
    }
  }

  private static int undo(LedgerCluster cluster) {
    try {
      return cluster.http("ledger-2", "POST", PATH, ORDER.formatted("undo")).statusCode();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
