package org.halvern.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import io.javalin.http.Context;
import java.io.IOException;
import org.halvern.gateway.records.Keeping;
import org.halvern.ledger.SnapshotLife;
import org.halvern.model.Snapshot;

/** A complete answer(), as records see it. */
record AnswerToKeep(QueryBody request, GuardedAnswer guarded, Asker asker)
    implements Keeping.Answer {
  private QueryResult answer() {
    return guarded.result();
  }

  @Override
  public Context http() {
    return guarded.http();
  }

  @Override
  public Snapshot snapshot() {
    return answer().snapshot();
  }

  @Override
  public SnapshotLife retention() {
    return answer().retention();
  }

  @Override
  public boolean tellsOfSites() {
    return request.tellsOfSites() || answer().query().namesSites();
  }

  @Override
  public void writeFields(SnapshotLife retention, JsonGenerator json) throws IOException {
    new AnswerWriter(request, answer(), asker, json).summaryWithoutStats(retention);
  }

  @Override
  public void writeStats(JsonGenerator json) throws IOException {
    new AnswerWriter(request, answer(), asker, json).stats();
  }
}
