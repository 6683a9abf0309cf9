package org.halvern.ledger;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Nothing;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.replication.Mark;
import org.slf4j.LoggerFactory;

/** Puts in the audit trail that a ledger node had committed entries which its group now lacks. */
public final class ForgottenEntries implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final NodeContext node;
  private final Ledger ledger;
  private final AuditTrail trail;
  private final UnsentCommands unsent;
  private final Thread sender = Thread.ofVirtual().unstarted(this::keepSending);

  ForgottenEntries(NodeContext node, Ledger ledger, AuditTrail trail) {
    this.node = node;
    this.ledger = ledger;
    this.trail = trail;
    unsent = new UnsentCommands(node.dataDir().resolve("unsent-audit"));
  }

  public void start() {
    sender.start();
  }

  /** Returns once the finding is durable here. A repeat makes no second entry. */
  public void record(Mark last) throws IOException {
    String subject =
        "entries before this one may be missing; %s has set aside some that the others lack"
            .formatted(node.self().name());
    Act finding = new Act("ledger", Act.LEDGER_FORGOT, subject, List.of(), node.cluster().sites());
    unsent.add(
        Command.newBuilder()
            .setRequestId(ByteString.copyFromUtf8("forgotten " + last.hash()))
            .setNote(Nothing.getDefaultInstance())
            .addAudit(trail.entryFor(finding))
            .build());
  }

  private void keepSending() {
    try {
      while (true) {
        try {
          unsent.sendTo(ledger);
        } catch (Refusal | UncheckedIOException e) {
          LoggerFactory.getLogger(ForgottenEntries.class)
              .debug("Could not tell the ledger of its loss; the next try makes up for it");
        }
        Thread.sleep(PAUSE);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    sender.interrupt();
  }
}
