package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.model.Refusal.Kind.NOT_FOUND;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.halvern.ledger.wire.BlobChunk;
import org.halvern.ledger.wire.Command;
import org.halvern.model.Snapshot;
import org.junit.jupiter.api.Test;

class BlobsTest extends ThreeSites {
  @Test
  void aSnapshotFixesItsVocabulary() throws IOException {
    Blobs blobs = new Blobs(ledger);
    byte[] large = new byte[1_300_000];
    new Random(1).nextBytes(large);
    String first = blobs.put(ByteSource.wrap(large));
    assertThat(ledger.newest().vocabularyVersion()).isZero();
    assertThat(
            List.of(
                blobs.setVocabulary(first, RequestKey.fresh()),
                blobs.setVocabulary(first, RequestKey.fresh())))
        .containsOnly(1L);
    Snapshot old = ledger.newest();
    blobs.setVocabulary(blobs.put(ByteSource.empty()), RequestKey.fresh());
    ledger.restartFromCheckpoint();

    assertThat(ledger.newest().vocabularyVersion()).isEqualTo(2);
    Snapshot found = ledger.snapshots.find(old.id(), Ledger.TIMEOUT).join().snapshot();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    blobs.copyTo(blobs.vocabulary(found.vocabularyVersion()), out);
    assertThat(out.toByteArray()).isEqualTo(large);
  }

  /** Gateways keep vocabularies by version, and outlive the ledger. */
  @Test
  void aVocabularyThatIsLoadedJustBeforeARebuildTakesNoLostOnesVersion() throws IOException {
    Blobs blobs = new Blobs(ledger);
    long lost = blobs.setVocabulary(blobs.put(ByteSource.empty()), RequestKey.fresh());
    ledger.refound("a");
    String next = blobs.put(ByteSource.wrap(new byte[1]));
    blobs.setVocabulary(next, RequestKey.fresh());

    ledger.rebuild(0, "a");

    long version = ledger.newest().vocabularyVersion();
    assertThat(version).isGreaterThan(lost);
    assertThat(blobs.vocabulary(version)).isEqualTo(next);
  }

  @Test
  void aBlobThatWasCutShortIsAbsentUntilItIsSentAgain() throws IOException {
    Blobs blobs = new Blobs(ledger);
    byte[] content = new byte[1_300_000];
    new Random(2).nextBytes(content);
    ByteSource whole = ByteSource.wrap(content);
    String id = whole.hash(Hashing.sha256()).toString();
    BlobChunk.Builder start =
        BlobChunk.newBuilder().setBlobId(id).setData(ByteString.copyFrom(content, 0, 100));
    ledger.call(Command.newBuilder().setWriteChunk(start));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    assertRefused(NOT_FOUND, () -> blobs.copyTo(id, out));
    assertRefused(NOT_FOUND, () -> blobs.setVocabulary(id, RequestKey.fresh()));

    blobs.copyTo(blobs.put(whole), out);
    assertThat(out.toByteArray()).isEqualTo(content);
  }
}
