package org.halvern.site.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Throwables;
import io.javalin.http.Context;
import java.io.CharConversionException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.halvern.formats.FormerReadings;
import org.halvern.ledger.Snapshots;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.NodeContext;
import org.halvern.node.auth.Permission;
import org.halvern.node.http.Addressee;
import org.halvern.node.http.ClientWatch;
import org.halvern.node.http.HospitalVeto;
import org.halvern.node.http.Json;
import org.halvern.node.http.RequestBody;
import org.halvern.node.rpc.Failures;
import org.halvern.node.work.MemoryBudget;
import org.halvern.replication.Replica;
import org.halvern.site.source.LocalIds;
import org.halvern.site.write.BulkLoader;
import org.halvern.site.write.CorrectionScope;
import org.halvern.site.write.EventWriter;
import org.halvern.site.write.FormerSpellings;
import org.halvern.site.write.Receipt;
import org.halvern.site.write.RequestId;
import org.halvern.site.write.WriteConsent;
import org.halvern.storage.CorruptStoreException;

/** The routes that change a site's events. */
public final class WriteRoutes {
  /** A waiting request's thread, buffers and connection. */
  private static final int HEAP_BYTES_PER_REQUEST = 16 << 10;

  private static final int LARGE_BODY_BYTES = 1 << 20;

  /** A large body that stops arriving keeps what it has been charged from other large writes. */
  private static final Duration MOST_SILENCE = Duration.ofSeconds(10);

  private final NodeContext node;
  private final String site;
  private final EventWriter writer;
  private final BulkLoader loader;
  private final Replica replica;
  private final MemoryBudget memory;
  private final LoadRoutes loads;

  /**
   * @param memoryBytes the heap that live writes may hold together
   */
  public WriteRoutes(
      NodeContext node,
      EventWriter writer,
      BulkLoader loader,
      Supplier<Set<String>> changedIds,
      Snapshots snapshots,
      Replica replica,
      long memoryBytes,
      MemoryBudget largeWork,
      int loadsAtOnce) {
    this.node = node;
    this.site = node.self().requireSite();
    this.writer = writer;
    this.loader = loader;
    this.replica = replica;
    this.memory =
        new MemoryBudget(
                memoryBytes,
                "this replica is overloaded with writes; send the same request again shortly",
                Optional.empty())
            .within(largeWork);
    this.loads =
        new LoadRoutes(
            node,
            loader,
            changedIds,
            snapshots,
            writer::formerSpellings,
            replica::hasSwitched,
            loadsAtOnce);
  }

  public void serve() {
    Permission needed = Permission.write(site);
    node.http().post("/v1/events", needed, (request, _) -> write(request));
    loads.serve();
    node.http().delete("/v1/corrections/<id>", needed, (request, _) -> withdraw(request));
  }

  private void write(Context request) throws IOException {
    try (MemoryBudget.Account account = memory.open()) {
      List<Refusal> conflicts = new ArrayList<>();
      WriteRequest body = read(request, account, conflicts);
      body.correction().ifPresent(this::checkSites);
      replica.requireRoom();
      Deadline deadline = EventWriter.deadlineFrom(ClientWatch.arrivalNanos(request));
      RequestId id = RequestIds.ofWrite(request, body);
      if (!conflicts.isEmpty()) {
        throw loader.makeFinal(conflicts.getFirst(), id, loader.appliedPosition());
      }
      Runnable consent = HospitalVeto.checkOf(request);
      Receipt receipt =
          writer.watching(
              body.events(),
              account,
              () -> WriteConsent.during(consent, () -> save(body, id, deadline)));
      if (replica.isLeader()) {
        request.header(Addressee.LEADER_HEADER, "true");
      }
      switch (receipt) {
        case Receipt.Saved saved -> Json.send(request, 200, Map.of("version", saved.version()));
        case Receipt.Waiting waiting ->
            Json.send(request, 202, Map.of("waitingFor", waiting.waitingFor()));
      }
    } catch (Refusal refusal) {
      throw RequestIds.advising(request, refusal);
    } catch (RuntimeException e) {
      throw refusalIfDamaged(e);
    }
  }

  private Receipt save(WriteRequest body, RequestId id, Deadline deadline) {
    return body.correction().isPresent()
        ? writer.writePart(
            body.correction().get(), body.events(), body.ownIds(), body.asSent(), id, deadline)
        : writer.write(body.events(), body.ownIds(), id, deadline);
  }

  /**
   * @param conflicts gets the first that is seen before the log. The reading goes on, since only
   *     the whole request can be remembered as refused.
   */
  private WriteRequest read(Context request, MemoryBudget.Account account, List<Refusal> conflicts)
      throws IOException {
    Runnable undoLimit =
        mayBeLarge(request) ? ClientWatch.limitSilence(request, MOST_SILENCE) : () -> {};
    try {
      account.charge(HEAP_BYTES_PER_REQUEST);
      var localIds = new LocalIds(site);
      FormerSpellings spellings = writer.formerSpellings();
      return WriteRequest.parse(
          new SteadyBody(
              RequestBody.open(request, WriteRequest.MAX_BODY_BYTES),
              LARGE_BODY_BYTES,
              MOST_SILENCE),
          (event, former) -> {
            localIds.check(event);
            account.chargeUpToLargest(event.heapBytes());
            try {
              return conflicts.isEmpty()
                  ? spellings.choose(event, FormerReadings.otherIds(event, former))
                  : List.of(event);
            } catch (Refusal refusal) {
              if (refusal.code() != ErrorCode.CONFLICT) {
                throw refusal;
              }
              conflicts.add(refusal);
              return List.of(event);
            }
          });
    } catch (Refusal | JsonProcessingException | CharConversionException refused) {
      account.close();
      RequestBody.skip(request, 4 * WriteRequest.MAX_BODY_BYTES);
      throw refused;
    } catch (IOException e) {
      if (Throwables.getRootCause(e) instanceof TimeoutException) {
        throw new Refusal(
            Refusal.Kind.UNAVAILABLE, "the body stopped arriving; send the same request again");
      }
      throw e;
    } finally {
      undoLimit.run();
    }
  }

  private static boolean mayBeLarge(Context request) {
    long stated = request.req().getContentLengthLong();
    return stated < 0 || stated > LARGE_BODY_BYTES;
  }

  private void withdraw(Context request) {
    // The router drops a last slash, which would name another correction.
    if (request.path().endsWith("/")) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "write a slash at the end of a correction's id as %2F");
    }
    String id = WriteRequest.checkCorrectionId(request.pathParam("id"));
    try {
      writer.withdraw(id);
    } catch (RuntimeException e) {
      throw refusalIfDamaged(e);
    }
    Json.send(request, 200, Map.of("withdrawn", id));
  }

  /** The replica is about to rebuild itself, and its siblings can take the request. */
  private static RuntimeException refusalIfDamaged(RuntimeException failure) {
    return Failures.unwrap(failure) instanceof CorruptStoreException
        ? new Refusal(
            Refusal.Kind.UNAVAILABLE,
            "this replica has found a damaged file; send the same request to another")
        : failure;
  }

  private void checkSites(CorrectionScope correction) {
    if (!correction.sites().contains(site)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "the correction's sites must include this one, " + site);
    }
    List<String> known = node.cluster().sites();
    for (String other : correction.sites()) {
      // A part that is sent again gets its outcome, even once one of its sites has left.
      if (!known.contains(other) && !writer.mayHaveHadPart(correction.id(), other)) {
        throw new Refusal(Refusal.Kind.BAD_INPUT, "this network has no site \"" + other + "\"");
      }
    }
  }
}
