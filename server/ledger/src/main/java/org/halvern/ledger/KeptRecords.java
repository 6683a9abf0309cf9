package org.halvern.ledger;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.DropRecord;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.RecordContent;
import org.halvern.ledger.wire.RecordLabel;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.WholeRecord;
import org.halvern.model.Refusal;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;

/** A gateway's way to the answers that the ledger keeps. Calls block. */
public final class KeptRecords {
  /** Of one record's content. */
  public static final int MAX_BYTES = 4 << 20;

  private static final Duration LIFE = Duration.ofDays(730);
  private static final int ID_BYTES = 16;
  private static final int LONGEST_ID_SENT = 100;
  private static final SecureRandom IDS = new SecureRandom();

  private final Ledger ledger;
  private final AuditTrail audit;

  KeptRecords(Ledger ledger, AuditTrail audit) {
    this.ledger = ledger;
    this.audit = audit;
  }

  /**
   * The label of a record that is yet to be made. Only its id differs between a request's copies.
   *
   * @param question all that the request asks
   */
  public static RecordLabel draft(String who, RequestKey key, String question) {
    byte[] id = new byte[ID_BYTES];
    IDS.nextBytes(id);
    ByteString request = key.idFor(Act.onNetwork(who, Act.QUERY, question));
    return RecordLabel.newBuilder()
        .setId(HexFormat.of().formatHex(id))
        .setWho(who)
        .setRequest(request)
        .build();
  }

  /** The draft, for a record that is made at this time. */
  public static RecordLabel.Builder dated(RecordLabel draft, Instant time) {
    return draft.toBuilder()
        .setTimeMillis(time.toEpochMilli())
        .setKeptUntilMillis(SnapshotLife.inSeconds(time.plus(LIFE)).toEpochMilli());
  }

  public static Refusal tooLarge() {
    return new Refusal(
        Refusal.Kind.TOO_LARGE,
        "a record has at most 4 MiB, of its request and its answer together; keep fewer reports or strata in each");
  }

  /** What an earlier copy of the request has kept. With none, it refuses unless there is room. */
  public Optional<WholeRecord> madeBefore(RecordLabel draft) {
    Result result = call(Command.newBuilder().setPrepareRecord(draft));
    return result.hasRecordLabel()
        ? Optional.of(readNow(result.getRecordLabel().getId()))
        : Optional.empty();
  }

  /** Returns once it is durable. If another copy of the request came first, it gives that one's. */
  public WholeRecord keep(RecordLabel label, RecordContent content) {
    if (content.getSerializedSize() > MAX_BYTES) {
      throw tooLarge();
    }
    WholeRecord whole = WholeRecord.newBuilder().setLabel(label).setContent(content).build();
    Command.Builder keep = Command.newBuilder().setKeepRecord(whole);
    String id = call(keep.setRequestId(label.getRequest())).getRecordLabel().getId();
    return id.equals(label.getId()) ? whole : readNow(id);
  }

  public WholeRecord read(String id) {
    catchUp();
    return readNow(id);
  }

  /** The holder's own, or for an admin all. The newest comes first. */
  public List<RecordLabel> list(Principal who) {
    catchUp();
    return call(Command.newBuilder().setListRecords(makerFor(who)))
        .getRecordLabels()
        .getLabelsList();
  }

  public void drop(String id, Principal who, RequestKey key) {
    Act act = Act.onNetwork(who.name(), Act.DROP_RECORD, bounded(id));
    Command.Builder drop =
        Command.newBuilder()
            .setDropRecord(DropRecord.newBuilder().setId(bounded(id)).setWho(makerFor(who)))
            .addAudit(audit.entryFor(act));
    var _ = call(drop.setRequestId(key.idFor(act)));
  }

  private static String makerFor(Principal who) {
    return who.may(Permission.ADMIN) ? "" : who.name();
  }

  private WholeRecord readNow(String id) {
    return call(Command.newBuilder().setReadRecord(bounded(id))).getRecord();
  }

  /** No id is this long, so the shortened one is as unknown as the whole. */
  private static String bounded(String id) {
    return id.substring(0, Math.min(id.length(), LONGEST_ID_SENT));
  }

  /** Later calls carry this entry's mark, and no node that lacks it answers them. */
  private void catchUp() {
    var _ = ledger.call(Command.newBuilder().setNote(Nothing.getDefaultInstance()));
  }

  private Result call(Command.Builder command) {
    return Messages.accepted(ledger.send(command.build(), Ledger.TIMEOUT));
  }
}
