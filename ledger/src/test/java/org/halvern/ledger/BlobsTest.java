package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.halvern.ledger.Refusals.assertRefused;
import static org.halvern.model.Refusal.Kind.CONFLICT;
import static org.halvern.model.Refusal.Kind.NOT_FOUND;

import com.google.common.io.ByteSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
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
}
