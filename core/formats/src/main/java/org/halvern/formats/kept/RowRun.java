package org.halvern.formats.kept;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import org.halvern.formats.dataset.ScratchIndex;
import org.jspecify.annotations.Nullable;

/**
 * What one load kept: a file with the compressed rows of each owner whom it touched, and a small
 * one that lists those owners. An owner's last listing counts. Thread-safe.
 */
final class RowRun implements Closeable {
  /**
   * @param at its own offset
   * @param rowsAt that of the owner's rows
   * @param rowBytes 0 if the owner has none any more
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Listing(long at, String owner, long rowsAt, int rowBytes, byte[] marks) {}

  interface ListingSink {
    void accept(Listing listing) throws IOException;
  }

  private final long id;
  private final FrameFile owners;
  private final FrameFile rows;
  private final ScratchIndex index = new ScratchIndex();
  private boolean isIndexed;
  private long deadBytes;

  RowRun(long id, FrameFile owners, FrameFile rows, long deadBytes) {
    this.id = id;
    this.owners = owners;
    this.rows = rows;
    this.deadBytes = deadBytes;
  }

  synchronized FolderState.Run described() {
    return new FolderState.Run(id, owners.size(), rows.size(), deadBytes);
  }

  /**
   * @param compressed empty if the owner has no rows
   */
  synchronized void add(String owner, byte[] compressed, byte[] marks) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = CodedOutputStream.newInstance(bytes, 256);
    out.writeStringNoTag(owner);
    out.writeUInt64NoTag(compressed.length == 0 ? 0 : rows.append(compressed));
    out.writeUInt32NoTag(compressed.length);
    out.writeByteArrayNoTag(marks);
    out.flush();
    index().put(owner, slotOf(owners.append(bytes.toByteArray())));
  }

  @Nullable Listing find(String owner) throws IOException {
    long at = offsetOf(owner);
    Listing listing = at < 0 ? null : listingIn(owners.read(at), at);
    if (listing != null && !listing.owner.equals(owner)) {
      throw new IOException("two owners of kept rows have one hash");
    }
    return listing;
  }

  /** That of the owner's last listing, or negative. */
  synchronized long offsetOf(String owner) throws IOException {
    return (long) index().get(owner) * FrameFile.ALIGNMENT;
  }

  byte[] rowsOf(Listing listing) throws IOException {
    return listing.rowBytes == 0 ? new byte[0] : rows.read(listing.rowsAt);
  }

  /** Notes that a later listing has taken this one's place. */
  synchronized void outdate(Listing listing) {
    deadBytes += listing.rowBytes == 0 ? 0 : FrameFile.spaceFor(listing.rowBytes);
  }

  /** Passes on outdated listings too, but none that is added meanwhile. */
  void forEach(ListingSink sink) throws IOException {
    for (long at = 0, end = owners.size(); at < end; ) {
      byte[] bytes = owners.read(at);
      sink.accept(listingIn(bytes, at));
      at += FrameFile.spaceFor(bytes.length);
    }
  }

  void sync() throws IOException {
    rows.sync();
    owners.sync();
  }

  @Override
  public synchronized void close() throws IOException {
    try (owners;
        rows;
        index) {
      // Closes them all.
    }
  }

  /** Made when first needed, which for a whole extract is never. */
  private ScratchIndex index() throws IOException {
    if (!isIndexed) {
      forEach(listing -> index.put(listing.owner, slotOf(listing.at)));
      isIndexed = true;
    }
    return index;
  }

  private static int slotOf(long offset) {
    return Math.toIntExact(offset / FrameFile.ALIGNMENT);
  }

  private static Listing listingIn(byte[] bytes, long at) throws IOException {
    var in = CodedInputStream.newInstance(bytes);
    return new Listing(at, in.readString(), in.readUInt64(), in.readUInt32(), in.readByteArray());
  }
}
