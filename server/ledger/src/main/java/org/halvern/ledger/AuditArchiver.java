package org.halvern.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.CountingOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.halvern.ledger.wire.ArchiveAudit;
import org.halvern.ledger.wire.AuditArchive;
import org.halvern.ledger.wire.AuditEntry;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Nothing;
import org.halvern.model.Refusal;
import org.halvern.node.http.Json;

/**
 * Moves the oldest audit entries out of the ledger, as lines of JSON. The ledger reads them again
 * before it removes them, so the hash that it keeps is of what it really held. Calls block.
 */
record AuditArchiver(Ledger ledger, AuditTrail trail) {
  /** An archive ends with the entry that passes this, so that each takes only seconds. */
  private static final long MOST_BYTES = 128 << 20;

  /** Up to the first entry that is not before the time. It writes nothing if that is the oldest. */
  void writeOldest(Instant before, OutputStream out) throws IOException {
    Instant now = Instant.now();
    AuditEntry[] guide = {AuditEntry.getDefaultInstance()};
    write(
        entry -> {
          if (timeOf(entry).isBefore(before)) {
            return true;
          }
          // An entry that a wrong clock dated ahead is no younger than those after it.
          if (guide[0].getNumber() < entry.getNumber()) {
            guide[0] = firstDatedBy(now, entry);
          }
          return timeOf(guide[0]).isBefore(before);
        },
        out);
  }

  /** From the given entry on. If all are dated later, it is the last. */
  private AuditEntry firstDatedBy(Instant time, AuditEntry from) {
    AuditEntry found = from;
    Iterator<AuditEntry> page = Collections.emptyIterator();
    while (timeOf(found).isAfter(time)) {
      page = page.hasNext() ? page : after(found.getNumber()).iterator();
      if (!page.hasNext()) {
        break;
      }
      found = page.next();
    }
    return found;
  }

  private static Instant timeOf(AuditEntry entry) {
    return Instant.ofEpochMilli(entry.getTimeMillis());
  }

  /** Removes the entries up to {@code last}, if that is their hash. A repeat changes nothing. */
  AuditArchive remove(String who, long last, String sha256) throws IOException {
    Optional<AuditArchive> done =
        archives().stream()
            .filter(known -> known.getLast() == last && known.getSha256().equals(sha256))
            .findAny();
    if (done.isPresent()) {
      ledger.protectEarlierAct();
      return done.get();
    }
    HashingOutputStream hashed =
        new HashingOutputStream(Hashing.sha256(), OutputStream.nullOutputStream());
    ArchiveAudit.Builder written = write(entry -> entry.getNumber() <= last, hashed);
    AuditArchive archive = written.getArchiveBuilder().setSha256(hashed.hash().toString()).build();
    if (archive.getLast() != last || !archive.getSha256().equals(sha256)) {
      throw new Refusal(
          Refusal.Kind.CONFLICT,
          "that is not the hash of the oldest entries up to " + last + "; nothing was removed");
    }
    Act act =
        Act.onNetwork(
            who,
            "archive-audit",
            "%d to %d, SHA-256 %s".formatted(archive.getFirst(), last, sha256));
    ledger.callOnce(Command.newBuilder().setArchiveAudit(written).addAudit(trail.entryFor(act)));
    return archive;
  }

  List<AuditArchive> archives() {
    return ledger
        .call(Command.newBuilder().setReadArchives(Nothing.getDefaultInstance()))
        .getAuditPage()
        .getArchivesList();
  }

  private ArchiveAudit.Builder write(Predicate<AuditEntry> wanted, OutputStream target)
      throws IOException {
    CountingOutputStream out = new CountingOutputStream(target);
    ArchiveAudit.Builder written = ArchiveAudit.newBuilder();
    AuditArchive.Builder range = written.getArchiveBuilder();
    for (List<AuditEntry> page = after(0); !page.isEmpty(); page = after(range.getLast())) {
      for (AuditEntry entry : page) {
        if (!wanted.test(entry) || out.getCount() >= MOST_BYTES) {
          return written;
        }
        out.write(Json.MAPPER.writeValueAsBytes(whole(entry)));
        out.write('\n');
        range
            .setFirst(range.getFirst() == 0 ? entry.getNumber() : range.getFirst())
            .setLast(entry.getNumber());
        if (!entry.getSubjectBlob().isEmpty()) {
          written.addSubjectBlobs(entry.getSubjectBlob());
        }
      }
    }
    return written;
  }

  private List<AuditEntry> after(long number) {
    return ledger
        .call(Command.newBuilder().setReadAuditAfter(number))
        .getAuditPage()
        .getEntriesList();
  }

  private ObjectNode whole(AuditEntry entry) throws IOException {
    ByteArrayOutputStream subject = new ByteArrayOutputStream();
    trail.copySubject(entry, subject);
    ObjectNode json = Json.MAPPER.createObjectNode();
    AuditRoutes.describe(
        entry.toBuilder().clearSubjectBlob().setSubject(subject.toString(UTF_8)).build(), json);
    entry.getSitesList().forEach(json.putArray("sites")::add);
    return json;
  }
}
