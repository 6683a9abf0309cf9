package org.halvern.gateway.records;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.halvern.ledger.KeptRecords;
import org.halvern.ledger.wire.WholeRecord;
import org.halvern.model.Refusal;
import org.halvern.node.auth.Principal;
import org.halvern.node.http.Json;
import org.halvern.node.http.StreamedReply;
import org.halvern.node.work.MemoryBudget;

/**
 * {@code POST /v1/reruns}: a record's query on its snapshot, and how the answer differs. It is done
 * here so that the command, the clients and the page all compare alike.
 *
 * @param query the body of the request that asks it again
 */
public record Rerun(WholeRecord record, JsonNode query) {
  private static final List<String> TIMES = List.of("timeoutMs", "waitMs");

  /** Of an answer: as text, and as a tree of small objects. */
  private static final int HEAP_PER_BYTE = 12;

  /** The texts of a question, as JSON and as the parser reads them. */
  private static final int HEAP_PER_QUESTION_BYTE = 8;

  public static Rerun from(
      JsonNode body, KeptRecords records, Principal who, MemoryBudget.Account account)
      throws IOException {
    if (!body.path("record").isTextual()
        || !body.propertyStream()
            .allMatch(field -> field.getKey().equals("record") || TIMES.contains(field.getKey()))) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "give a record's id as \"record\", and at most \"timeoutMs\" and \"waitMs\" besides");
    }
    WholeRecord record = RecordRoutes.read(records, body.get("record").asText(), who, account);
    ByteString question = record.getContent().getQuestion();
    account.charge((long) HEAP_PER_QUESTION_BYTE * question.size());
    var query = (ObjectNode) Json.readQuery(question.newInput(), account::charge);
    query.setAll((ObjectNode) query.remove("options"));
    query.put("snapshot", record.getLabel().getSnapshotId());
    TIMES.forEach(field -> query.set(field, body.get(field)));
    return new Rerun(record, query);
  }

  /**
   * @param charge told of the heap that is about to be used, and may refuse
   */
  public void compareAndReply(Keeping.Answer answer, LongConsumer charge) throws IOException {
    ByteString kept = record.getContent().getAnswer();
    charge.accept(2L * HEAP_PER_BYTE * kept.size());
    ByteString.Output written = ByteString.newOutput();
    try (JsonGenerator json = Json.FACTORY.createGenerator(written)) {
      json.writeStartObject();
      answer.writeFields(answer.retention(), json);
    }
    JsonNode then = Json.MAPPER.readTree(kept.newInput());
    JsonNode now = Json.MAPPER.readTree(written.toByteString().newInput());
    StreamedReply.send(
        answer.http(),
        Json.CONTENT_TYPE,
        out -> {
          // Closed only on success: closing would make a part of the list look whole.
          JsonGenerator json = Json.FACTORY.createGenerator(out);
          new ChangedFigures(json).write(then, now);
          json.close();
        });
  }
}
