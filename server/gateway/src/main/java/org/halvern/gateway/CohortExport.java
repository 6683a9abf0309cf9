package org.halvern.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.zip.ZipEntry;
import org.halvern.formats.CohortTable;
import org.halvern.formats.CsvRows;
import org.halvern.formats.Pipeline;
import org.halvern.gateway.zip.PiecedZip;
import org.halvern.match.merge.Member;
import org.halvern.model.Period;
import org.halvern.node.http.Json;
import org.halvern.node.http.Parameters;
import org.halvern.node.http.StreamedReply;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/cohorts}: a complete answer as one zip file, so that the table travels with the
 * record of how it was made, and a download that was cut off does not open.
 */
record CohortExport(QueryBody query, CohortTable table) {
  private static final int RECORD_VERSION = 1;
  private static final int USUAL_ROW_BYTES = 48;
  private static final int MOST_UNHASHED_BYTES = 2 << 20;
  private static final List<String> FIELDS =
      List.of(
          "query",
          "atlas",
          "breakdown",
          "columns",
          "sites",
          "bySite",
          "newSince",
          "coverage",
          "format",
          "cohortId",
          "snapshot",
          "timeoutMs",
          "waitMs");

  static CohortExport from(JsonNode body) {
    var export = new CohortExport(QueryBody.from(body, FIELDS).forExport(), table(body));
    if (export.query.columns() && export.table instanceof CohortTable.Omop) {
      throw QueryBody.bad(
          "columns", "needs the format csv, since OMOP's cohort table has no room for them");
    }
    return export;
  }

  private static CohortTable table(JsonNode body) {
    JsonNode id = body.hasNonNull("cohortId") ? body.get("cohortId") : null;
    return switch (QueryBody.text(body, "format").orElse("csv")) {
      case "csv" -> {
        if (id != null) {
          throw QueryBody.bad("cohortId", "belongs to the format omop");
        }
        yield new CohortTable.Plain();
      }
      case "omop" ->
          new CohortTable.Omop(
              id == null
                  ? 1
                  : (int) Parameters.number("cohortId", id.toString(), Integer.MAX_VALUE));
      default -> throw QueryBody.bad("format", "must be csv or omop");
    };
  }

  void send(GuardedAnswer guarded, Asker exporter, MemberPieces pieces) throws IOException {
    Context http = guarded.http();
    QueryResult answer = guarded.result();
    if (!answer.isComplete()) {
      throw new IllegalArgumentException("An incomplete answer is no cohort");
    }
    // Before the first byte, while a refusal can still be sent.
    if (table instanceof CohortTable.Omop) {
      pieces.send(
          answer.findings(),
          members -> {
            members.forEach(member -> table.check(member.name()));
            return true;
          },
          _ -> {});
    }
    http.header("Content-Disposition", "attachment; filename=\"cohort.zip\"");
    http.header("Halvern-Count", Long.toString(new Tallies(answer).cohort().count()));
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    StreamedReply.send(http, "application/zip", out -> write(out, answer, exporter, now, pieces));
  }

  private void write(
      OutputStream out, QueryResult answer, Asker exporter, Instant now, MemberPieces pieces)
      throws IOException {
    // Closed only on success: closing writes the index, which would make a part look whole.
    var zip = new PiecedZip(out);
    zip.putNextEntry(new ZipEntry(CohortTable.TABLE_ENTRY));
    String tableSha256 = writeTable(zip, answer, pieces);
    zip.putNextEntry(new ZipEntry(CohortTable.RECORD_ENTRY));
    writeRecord(zip, answer, exporter, now, tableSha256);
    zip.close();
  }

  /** Returns its SHA-256. That costs more than sending, so it has a thread of its own. */
  private String writeTable(PiecedZip zip, QueryResult answer, MemberPieces pieces)
      throws IOException {
    boolean hasExits = answer.query().query().cohort().periods().isPresent();
    var header = new CsvRows(USUAL_ROW_BYTES);
    ColumnsTable columns = query.columns() ? new ColumnsTable(answer) : null;
    (columns == null ? table.header(hasExits) : columns.header()).forEach(header::text);
    header.endRow();
    Hasher sha256 = Hashing.sha256().newHasher();
    try (var hashing =
        new Pipeline<byte[]>("hash", /* workerCount= */ 1, MOST_UNHASHED_BYTES, sha256::putBytes)) {
      Pipeline.Sink<PiecedZip.Piece> sink =
          piece -> {
            hashing.addDone(piece.plain.length, piece.plain);
            zip.add(piece);
          };
      sink.accept(new PiecedZip.Piece(header.toBytes()));
      pieces.send(
          answer.findings(),
          members -> new PiecedZip.Piece(rowsOf(members, hasExits, columns)),
          sink);
      hashing.finish();
    }
    return sha256.hash().toString();
  }

  private byte[] rowsOf(List<Member> members, boolean hasExits, @Nullable ColumnsTable columns) {
    var rows = new CsvRows(USUAL_ROW_BYTES * members.size());
    for (Member member : members) {
      if (columns != null) {
        columns.addRow(member, rows);
      } else if (hasExits) {
        // OHDSI's tools refuse a person's rows that overlap, or count their time twice.
        for (Period period :
            table instanceof CohortTable.Omop
                ? Period.joinedByDate(member.periods())
                : member.periods()) {
          table.addRow(member.name(), period, rows);
        }
      } else {
        table.addRow(member.name(), member.index(), member.indexDate(), rows);
      }
    }
    return rows.toBytes();
  }

  private void writeRecord(
      OutputStream out, QueryResult answer, Asker exporter, Instant now, String tableSha256)
      throws IOException {
    JsonGenerator json = Json.FACTORY.createGenerator(out).useDefaultPrettyPrinter();
    json.writeStartObject();
    json.writeNumberField("recordVersion", RECORD_VERSION);
    json.writeStringField("query", answer.query().text());
    if (!answer.query().saved().byId().isEmpty()) {
      json.writeObjectFieldStart("definitions");
      for (var saved : answer.query().saved().byId().entrySet()) {
        json.writeStringField(saved.getKey().toString(), saved.getValue());
      }
      json.writeEndObject();
    }
    json.writeStringField("format", table.format());
    if (query.columns()) {
      json.writeBooleanField("columns", true);
    }
    if (table instanceof CohortTable.Omop(int cohortId)) {
      json.writeNumberField("cohortId", cohortId);
    }
    json.writeStringField("tableSha256", tableSha256);
    json.writeStringField("exportedBy", exporter.name());
    json.writeStringField("exportedAt", now.toString());
    new AnswerWriter(query, answer, exporter, json).summary();
    json.writeEndObject();
    json.writeRaw('\n');
    json.flush();
  }
}
