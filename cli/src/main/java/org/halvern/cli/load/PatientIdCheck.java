package org.halvern.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongHashSet;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.FileBackedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.halvern.client.HalvernClient;
import org.halvern.client.HalvernClient.BodyWriter;
import org.halvern.formats.EventSink;
import org.halvern.formats.source.Declared;
import org.halvern.formats.source.LastRecords;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.model.Refusal;

/**
 * Stops a load whose ids would join its patients with another site's by accident, or fail to join
 * them for their letter case.
 *
 * <p>It asks before the site is given any patient, so that a refusal leaves no trace. It asks again
 * once the ledger knows them, so that of two sites that load at once at least one sees the other.
 */
final class PatientIdCheck implements Closeable {
  /** A gateway says nothing of fewer. */
  private static final int FEWEST_IDS = 10;

  private static final int MOST_IDS = 1 << 20;
  private static final int MOST_BYTES = 30 << 20;

  private static final HashFunction HASH = Hashing.farmHashFingerprint64();

  private final HalvernClient client;
  private final List<String> sites;
  private final PatientIds choice;
  private final Renaming renaming;
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();

  /** Hashes of the ids in those lines. */
  private final LongHashSet noted = new LongHashSet();

  /** The bodies of the questions so far, end to end, and the size of each. */
  private final FileBackedOutputStream asked = new FileBackedOutputStream(1 << 20);

  private final List<Integer> askedSizes = new ArrayList<>();

  /**
   * @param choice what the user has said, now or in an earlier load of the source
   */
  PatientIdCheck(HalvernClient client, List<String> sites, PatientIds choice, Renaming renaming) {
    this.renaming = renaming;
    this.client = client;
    this.sites = sites;
    this.choice = choice;
  }

  /** The same sinks, for one thread at a time. Each patient's events come together. */
  List<EventSink> noting(List<EventSink> sinks) {
    var last = new AtomicReference<>("");
    return sinks.stream()
        .<EventSink>map(
            sink ->
                event -> {
                  if (!event.deleted() && !event.patient().equals(last.get())) {
                    last.set(event.patient());
                    note(event.patient());
                  }
                  sink.write(event);
                })
        .toList();
  }

  synchronized void note(String patient) {
    if ((choice == PatientIds.LOCAL && !renaming.isPossible())
        || !noted.add(HASH.hashUnencodedChars(patient).asLong())) {
      return;
    }
    lines.writeBytes((patient + "\n").getBytes(UTF_8));
    if (noted.size() == MOST_IDS || lines.size() >= MOST_BYTES) {
      ask();
    }
  }

  /** No event names such a record, though it may have been withdrawn under its former name. */
  void noteMergedAway(Declared declared) {
    if (renaming.isPossible()) {
      LastRecords.in(declared.successors()).keySet().forEach(this::note);
    }
  }

  /** Asks about the ids noted since it last did, and refuses as the answer demands. */
  synchronized void ask() {
    if (noted.size() < FEWEST_IDS && !renaming.isPossible()) {
      return;
    }
    ask(lines::writeTo);
    try {
      lines.writeTo(asked);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    askedSizes.add(lines.size());
    lines.reset();
    noted.clear();
  }

  List<String> stops() {
    return renaming.stops();
  }

  /** Repeats every question. */
  synchronized void askAgain() {
    long start = 0;
    for (int size : askedSizes) {
      ask(asked.asByteSource().slice(start, size)::copyTo);
      start += size;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    asked.reset();
  }

  /** An answer compares with all other sites, so for a deal two answers cover every site. */
  private void ask(BodyWriter ids) {
    for (String site : sites) {
      if (sites.indexOf(site) < 2 || !renaming.queryFor(site).isEmpty()) {
        askAbout(site, ids);
      }
    }
  }

  private void askAbout(String site, BodyWriter ids) {
    JsonNode answer =
        client.uploadToGateway(
            "/v1/sites/" + site + "/shared-ids" + renaming.queryFor(site), "text/plain", ids);
    renaming.note(answer);
    if (choice == PatientIds.LOCAL) {
      return;
    }
    if (answer.path("otherLetterCase").asBoolean()) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "ten or more of these patient ids are known at another site only in another letter case,"
              + " and so would not be joined. Spell them as the network does, or give --ids local"
              + " if they are this site's own");
    }
    if (answer.path("cannotCompare").asBoolean() && choice == PatientIds.UNSAID) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "a site has not reported since the ledger was rebuilt, and may have these patient ids in"
              + " another letter case. Start it first. Or give --ids network if they are spelled as"
              + " the network's pseudonyms are, or --ids local if they are this site's own");
    }
    if (answer.path("plainNumbers").asBoolean() && choice == PatientIds.UNSAID) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "ten or more of these patient ids are plain numbers that another site has too, or may"
              + " have if it has been down since the ledger restarted. Give --ids"
              + " network if they are the network's pseudonyms, and so the same people, or --ids"
              + " local if they are this site's own and must never be joined with another's");
    }
  }
}
