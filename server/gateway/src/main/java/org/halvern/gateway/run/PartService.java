package org.halvern.gateway.run;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import org.halvern.gateway.flow.Assignment;
import org.halvern.gateway.flow.Progress;
import org.halvern.gateway.wire.PartCall;
import org.halvern.gateway.wire.PartNews;
import org.halvern.ledger.Directories;
import org.halvern.match.merge.Findings;
import org.halvern.match.wire.PreparedPlan;
import org.halvern.match.wire.RecordCodec;
import org.halvern.match.wire.Slice;
import org.halvern.model.Directory;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.Withdrawals;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.ThisRelease;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.Codec;
import org.halvern.node.rpc.RpcCall;
import org.halvern.node.rpc.RpcMethod;
import org.halvern.node.summaries.SiteCalls;
import org.halvern.node.summaries.VersionWanted;
import org.halvern.node.work.MemoryBudget;
import org.halvern.node.work.Priority;

/**
 * Merges parts of other gateways' queries.
 *
 * @param pieceBytes larger findings, which may list millions of members, are sent in pieces
 */
public record PartService(
    Merger merger, Directories directories, MemoryBudget budget, int pieceBytes) {
  /** Its notes are {@link #NEWS}, and its reply is the findings' last piece. */
  public static final RpcMethod<PartCall, byte[]> MERGE =
      RpcMethod.unary(
          "gateway.v4/Merge", Codec.sharing(PartCall.parser()), Codec.BYTES, Role.GATEWAY);

  static final Codec<PartNews> NEWS = Codec.sharing(PartNews.parser());

  /** A gateway that is still copying the directory declines, and another does the part. */
  private static final Duration MOST_WAIT_FOR_DIRECTORY = Duration.ofMillis(300);

  /** Members are held as found, and in a buffer that doubles as they are encoded. */
  private static final int HEAP_PER_MEMBER_BYTE = 3;

  /** Each part reads the plan for itself. */
  private static final long HEAP_PER_PLAN_BYTE = 8;

  public void serve(NodeContext node) {
    node.rpcServer().handleBlocking(MERGE, this::merge);
  }

  static PartCall encode(Setting setting, Assignment assignment) {
    Snapshot snapshot = setting.snapshot();
    Withdrawals.Id withdrawals = snapshot.directory().withdrawals();
    PartCall.Builder call =
        PartCall.newBuilder()
            .setRelease(ThisRelease.NAME)
            .setSnapshotId(snapshot.id())
            .setSnapshotSequence(snapshot.sequence())
            .setVocabularyVersion(snapshot.vocabularyVersion())
            .setRules(snapshot.rules())
            .setDirectoryPages(snapshot.directory().pages())
            .setDirectoryHash(snapshot.directory().hash())
            .setDirectoryErasures(snapshot.directory().erasures())
            .setWithdrawals(withdrawals.digest())
            .setWhoIsHidden(withdrawals.whoIsHidden())
            .setErasedPatients(withdrawals.erased())
            .setPlan(Slices.wrap(setting.plan().bytes))
            .setListsMembers(setting.listsMembers())
            .setSalt(setting.salt())
            .setAudit(setting.audit())
            .setPart(assignment.part())
            .setParts(assignment.parts())
            .addAllMissingSites(assignment.missingSites())
            .setAgeNanos(assignment.priority().ageNanos())
            .setCostNanos(assignment.priority().costNanos())
            .setCostScale(assignment.scale())
            .setStallNanos(assignment.stallNanos());
    snapshot
        .sites()
        .forEach((site, version) -> call.putSites(site, SiteCalls.encode(version).toByteString()));
    if (setting.earlier() != null) {
      call.setEarlier(encode(setting.earlier(), assignment));
    }
    return call.build();
  }

  private static Snapshot snapshot(PartCall call) throws InvalidProtocolBufferException {
    ImmutableSortedMap.Builder<String, SiteVersion> sites = ImmutableSortedMap.naturalOrder();
    for (var site : call.getSitesMap().entrySet()) {
      sites.put(site.getKey(), SiteCalls.decode(VersionWanted.parseFrom(site.getValue())));
    }
    return new Snapshot(
        call.getSnapshotId(),
        call.getSnapshotSequence(),
        sites.buildOrThrow(),
        call.getVocabularyVersion(),
        call.getRules(),
        new Directory.Place(
            call.getDirectoryPages(),
            call.getDirectoryHash(),
            call.getDirectoryErasures(),
            new Withdrawals.Id(
                call.getWithdrawals(), call.getWhoIsHidden(), call.getErasedPatients()),
            /* hidesOthers= */ false,
            /* mayHideTooMany= */ false));
  }

  private byte[] merge(PartCall asked, RpcCall call) throws InvalidProtocolBufferException {
    // The caller may not have pinged this gateway since either of them started.
    if (!asked.getRelease().equals(ThisRelease.NAME)) {
      throw new Refusal(ErrorCode.UNAVAILABLE, "this gateway runs release " + ThisRelease.NAME);
    }
    try (MemoryBudget.Account memory = budget.open()) {
      memory.charge(HEAP_PER_PLAN_BYTE * planBytes(asked));
      byte[] last = merge(asked, call, bytes -> memory.charge(HEAP_PER_MEMBER_BYTE * bytes));
      memory.shrinkTo(last.length);
      call.keepUntilSent(memory.share()::close);
      return last;
    } catch (Refusal refusal) {
      throw declined(refusal);
    }
  }

  private static long planBytes(PartCall asked) {
    return PreparedPlan.recordBytesIn(Slices.of(asked.getPlan()))
        + (asked.hasEarlier() ? planBytes(asked.getEarlier()) : 0);
  }

  /**
   * Another gateway may have a larger heap, or a newer directory. The gateway that took the query
   * decides.
   */
  private static Refusal declined(Refusal refusal) {
    return refusal.code() == ErrorCode.ERASED_MEANWHILE
        ? refusal
        : new Refusal(ErrorCode.UNAVAILABLE, String.valueOf(refusal.getMessage()));
  }

  private byte[] merge(PartCall asked, RpcCall call, LongConsumer keep)
      throws InvalidProtocolBufferException {
    Assignment assignment =
        new Assignment(
            asked.getPart(),
            asked.getParts(),
            Set.copyOf(asked.getMissingSitesList()),
            Priority.aged(asked.getAgeNanos(), asked.getCostNanos()),
            Math.max(1, asked.getCostScale()),
            asked.getStallNanos());
    Slice findings;
    try {
      CompletableFuture<Findings> merging =
          merger.start(setting(asked, call), assignment, progress -> tell(call, progress), keep);
      call.attach(merging);
      findings = RecordCodec.encode(merging.join());
    } catch (CompletionException e) {
      throw e.getCause() instanceof Refusal refusal ? refusal : e;
    }
    ByteString rest = Slices.wrap(findings);
    for (; rest.size() > pieceBytes; rest = rest.substring(pieceBytes)) {
      call.note(
          PartNews.newBuilder().setPiece(rest.substring(0, pieceBytes)).build().toByteArray());
      call.awaitSent();
    }
    return rest.toByteArray();
  }

  private Setting setting(PartCall asked, RpcCall call) throws InvalidProtocolBufferException {
    Snapshot snapshot = snapshot(asked);
    return new Setting(
        PreparedPlan.read(Slices.of(asked.getPlan())),
        asked.getListsMembers(),
        asked.getSalt(),
        asked.getAudit(),
        snapshot,
        directories.covering(snapshot, MOST_WAIT_FOR_DIRECTORY),
        Deadline.after(call.timeLeft()),
        asked.hasEarlier() ? setting(asked.getEarlier(), call) : null);
  }

  private static void tell(RpcCall call, Progress progress) {
    if (progress instanceof Progress.Stalls(Set<String> stalled, Set<String> lost)) {
      call.note(
          PartNews.newBuilder()
              .addAllStalledSites(stalled)
              .addAllLostSites(lost)
              .build()
              .toByteArray());
    } else if (progress instanceof Progress.Advance(int rounds)) {
      call.note(PartNews.newBuilder().setRounds(rounds).build().toByteArray());
    }
  }
}
