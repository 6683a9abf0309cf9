package org.halvern.ledger;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.halvern.ledger.wire.BlobChunk;
import org.halvern.ledger.wire.Command;
import org.halvern.model.Refusal;

/**
 * Immutable files in the ledger, named by their SHA-256. Calls block, and move one chunk at a time.
 * Any node may read a blob, and sites may not store one. A vocabulary stays for good, and a query's
 * text until the audit entries that name it are archived.
 */
public final class Blobs {
  private static final int CHUNK_BYTES = 512 << 10;
  private static final long MAX_BYTES = 2L << 30;

  private final Ledger ledger;

  Blobs(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Stores the content, which is read twice and must not change, and returns its id. */
  public String put(ByteSource content) throws IOException {
    long size = content.size();
    if (size > MAX_BYTES) {
      throw new Refusal(Refusal.Kind.TOO_LARGE, "a blob has at most " + MAX_BYTES + " bytes");
    }
    String id = content.hash(Hashing.sha256()).toString();
    Hasher sent = Hashing.sha256().newHasher();
    long chunkCount = Math.max(1, Math.ceilDiv(size, CHUNK_BYTES));
    try (InputStream in = content.openStream()) {
      for (int index = 0; index < chunkCount; index++) {
        byte[] data = in.readNBytes(CHUNK_BYTES);
        sent.putBytes(data);
        boolean last = index == chunkCount - 1;
        if (last && !sent.hash().toString().equals(id)) {
          throw new IOException("the content changed while it was being stored");
        }
        BlobChunk.Builder chunk = chunk(id, index).setData(ByteString.copyFrom(data)).setLast(last);
        ledger.call(Command.newBuilder().setWriteChunk(chunk), Ledger.BULK_TIMEOUT);
      }
    }
    return id;
  }

  /** Writes the blob out. If this throws, what was written must not be used. */
  public void copyTo(String id, OutputStream out) throws IOException {
    long chunkCount = ledger.call(Command.newBuilder().setBlobChunkCount(id)).getNumber();
    Hasher received = Hashing.sha256().newHasher();
    for (int index = 0; index < chunkCount; index++) {
      ByteString data = ledger.call(Command.newBuilder().setReadChunk(chunk(id, index))).getData();
      received.putBytes(data.asReadOnlyByteBuffer());
      data.writeTo(out);
    }
    if (!received.hash().toString().equals(id)) {
      throw new IOException("blob " + id + " does not match its hash");
    }
  }

  /**
   * Makes a blob the vocabulary, and returns the {@code vocabularyVersion} that snapshots have from
   * now on. Setting the current one again changes nothing, and a repeat of a request gets its first
   * version.
   */
  public long setVocabulary(String id, RequestKey key) {
    Act act = Act.onNetwork("", Act.VOCABULARY, id);
    return ledger.call(key.putOn(Command.newBuilder().setSetVocabulary(id), act)).getNumber();
  }

  /** The id of the blob that holds a version of the vocabulary. It never changes. */
  public String vocabulary(long version) {
    return ledger.call(Command.newBuilder().setVocabularyBlob(version)).getData().toStringUtf8();
  }

  private static BlobChunk.Builder chunk(String id, int index) {
    return BlobChunk.newBuilder().setBlobId(id).setIndex(index);
  }
}
