package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.model.Refusal.Kind.CONFLICT;
import static org.halvern.model.Refusal.Kind.NOT_FOUND;
import static org.halvern.model.Refusal.Kind.TOO_LARGE;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.halvern.model.Snapshot;
import org.junit.jupiter.api.Test;

class RecordsAndBlobsTest extends ThreeSites {
  @Test
  void aRecordChangesOnlyFromTheVersionThatWasRead() {
    RecordCollection tokens = new RecordCollection(ledger, "shared/tokens");
    long first = tokens.put("t", text("1"), RecordCollection.ABSENT);
    assertRefused(CONFLICT, () -> tokens.put("t", text("2"), RecordCollection.ABSENT));
    long second = tokens.put("t", text("2"), first);
    assertThat(tokens.get("t")).contains(new RecordCollection.Entry("t", second, text("2")));
    assertThat(tokens.get("s")).isEmpty();

    tokens.delete("t");
    ledger.restartFromCheckpoint();
    ledger.deliverAllAgain();
    assertThat(tokens.get("t")).isEmpty();
    assertThat(tokens.version()).isGreaterThan(second);
  }

  @Test
  void appendedRecordsComeBackOnceEachInOrderPageByPage() {
    RecordCollection audit = new RecordCollection(ledger, "audit");
    new RecordCollection(ledger, "audit/other").append(text("elsewhere"));
    List<ByteString> written = IntStream.range(0, 25).mapToObj(n -> text("entry " + n)).toList();
    written.forEach(audit::append);
    ledger.deliverAllAgain();
    List<ByteString> read = new ArrayList<>();
    for (Optional<String> from = Optional.of(""); from.isPresent(); ) {
      RecordCollection.Page page = audit.list(from.get(), 10);
      page.entries().forEach(entry -> read.add(entry.value()));
      from = page.nextKey();
    }
    assertThat(read).isEqualTo(written);
    assertRefused(TOO_LARGE, () -> audit.append(ByteString.copyFrom(new byte[300_000])));
  }

  @Test
  void aSnapshotFixesItsVocabulary() throws IOException {
    Blobs blobs = new Blobs(ledger);
    byte[] large = new byte[1_300_000];
    new Random(1).nextBytes(large);
    String first = blobs.put(ByteSource.wrap(large));
    assertThat(ledger.newest().vocabularyVersion()).isZero();
    assertThat(List.of(blobs.setVocabulary(first), blobs.setVocabulary(first))).containsOnly(1L);
    Snapshot old = ledger.newest();
    blobs.setVocabulary(blobs.put(ByteSource.empty()));
    ledger.restartFromCheckpoint();

    assertThat(ledger.newest().vocabularyVersion()).isEqualTo(2);
    Snapshot found = ledger.snapshots.find(old.id(), Ledger.TIMEOUT).join().snapshot();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    blobs.copyTo(blobs.vocabulary(found.vocabularyVersion()), out);
    assertThat(out.toByteArray()).isEqualTo(large);
    assertRefused(CONFLICT, () -> blobs.delete(first));
  }

  @Test
  void aDeletedBlobIsGone() throws IOException {
    Blobs blobs = new Blobs(ledger);
    String id = blobs.put(ByteSource.wrap(new byte[] {1}));
    blobs.delete(id);
    assertRefused(NOT_FOUND, () -> blobs.copyTo(id, new ByteArrayOutputStream()));
    assertRefused(NOT_FOUND, () -> blobs.setVocabulary(id));
  }

  private static ByteString text(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
