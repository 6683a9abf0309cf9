package org.halvern.gateway.records;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.halvern.ledger.KeptRecords;
import org.halvern.ledger.RequestKey;
import org.halvern.ledger.SnapshotLife;
import org.halvern.ledger.wire.RecordContent;
import org.halvern.ledger.wire.RecordLabel;
import org.halvern.ledger.wire.WholeRecord;
import org.halvern.model.Snapshot;
import org.halvern.node.ThisRelease;
import org.halvern.node.auth.Principal;
import org.halvern.node.http.LastCheck;

/** One request with {@code keep}. Every copy of it gets the reply of the first that was kept. */
public final class Keeping {
  private static final Set<String> QUERIES = Set.of("query", "atlas");

  /** They say how to ask, and not what. */
  private static final Set<String> NO_OPTIONS =
      Set.of("query", "atlas", "keep", "snapshot", "timeoutMs", "waitMs", "runId");

  /** A complete answer, as its record needs it. */
  public interface Answer {
    /** The request that it answers. */
    Context http();

    Snapshot snapshot();

    SnapshotLife retention();

    boolean tellsOfSites();

    /** All of its fields but {@code stats}, for a snapshot that lasts so long. */
    void writeFields(SnapshotLife retention, JsonGenerator json) throws IOException;

    void writeStats(JsonGenerator json) throws IOException;
  }

  private final KeptRecords records;
  private final LongConsumer charge;
  private final ByteString question;
  private final RecordLabel draft;

  /**
   * @param charge told of the heap that is about to be used, and may refuse
   */
  public Keeping(
      KeptRecords records,
      Context http,
      Principal who,
      SentBody body,
      Optional<String> snapshot,
      LongConsumer charge)
      throws IOException {
    this.records = records;
    this.charge = charge;
    question =
        RecordJson.object(
            json -> {
              body.copyFields(QUERIES::contains, json);
              json.writeObjectFieldStart("options");
              body.copyFields(field -> !NO_OPTIONS.contains(field), json);
              json.writeEndObject();
            });
    body.forget();
    draft =
        KeptRecords.draft(
            who.name(), RequestKey.of(http), question.toStringUtf8() + snapshot.orElse(""));
  }

  /** Replies, if an earlier copy was kept. Otherwise it refuses unless a record could be made. */
  public boolean repeatsReply(Context http) throws IOException {
    Optional<WholeRecord> made = records.madeBefore(draft);
    if (made.isPresent()) {
      charge.accept(made.get().getSerializedSize());
      RecordJson.sendAsAnswer(made.get(), http);
    }
    return made.isPresent();
  }

  public void keepAndReply(Answer answer) throws IOException {
    charge.accept(RecordJson.HEAP_PER_RECORD);
    RecordLabel label =
        KeptRecords.dated(draft, answer.retention().asOf())
            .setSnapshotId(answer.snapshot().id())
            .setTellsOfSites(answer.tellsOfSites())
            .build();
    SnapshotLife held =
        answer.retention().atLeast(Instant.ofEpochMilli(label.getKeptUntilMillis()));
    RecordContent content =
        RecordContent.newBuilder()
            .setQuestion(question)
            .setAnswer(RecordJson.object(json -> answer.writeFields(held, json)))
            .setStats(RecordJson.object(answer::writeStats))
            .setRelease(ThisRelease.NAME)
            .setVocabularyVersion(answer.snapshot().vocabularyVersion())
            .build();
    LastCheck.of(answer.http()).settlePremise();
    RecordJson.sendAsAnswer(records.keep(label, content), answer.http());
  }
}
