package org.halvern.storage.bulk;

import java.io.DataInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.halvern.storage.codec.SealedFile;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.files.StoreFiles;
import org.roaringbitmap.RoaringBitmap;

/**
 * The list of a bulk folder's files. It is written last, so a folder that has it is complete.
 *
 * <pre>
 * body = count:i32 (segment:FileRef patients:FileRef shadowed:RoaringBitmap)*
 *        count:i32 removedIds:FileRef*
 * </pre>
 *
 * Version 1 ends before the second count.
 *
 * @param removedIds segments whose rows only list the ids that the load removes
 */
public record BulkManifest(List<Chunk> chunks, List<FileRef> removedIds) {
  private static final String NAME = "bulk.manifest";

  /**
   * One stretch of the stream.
   *
   * @param shadowed rows that the same load repeats or supersedes
   */
  public record Chunk(FileRef segment, FileRef patients, RoaringBitmap shadowed) {}

  public void write(Path folder) {
    Path file = folder.resolve(NAME);
    SealedFile.BodyWriter body =
        out -> {
          out.writeInt(chunks.size());
          for (Chunk chunk : chunks) {
            chunk.segment.write(out);
            chunk.patients.write(out);
            chunk.shadowed.runOptimize();
            chunk.shadowed.serialize(out);
          }
          out.writeInt(removedIds.size());
          for (FileRef list : removedIds) {
            list.write(out);
          }
        };
    StoreFiles.on(file, () -> SealedFile.write(file, StoreFiles.BULK_MANIFEST, body));
    StoreFiles.syncFolder(folder);
  }

  public static BulkManifest read(Path folder) {
    Path file = folder.resolve(NAME);
    return StoreFiles.on(
        file,
        () -> {
          SealedFile.Contents contents = SealedFile.read(file, StoreFiles.BULK_MANIFEST);
          try (DataInputStream in = contents.body()) {
            List<Chunk> chunks = new ArrayList<>();
            for (int left = in.readInt(); left > 0; left--) {
              var chunk = new Chunk(FileRef.read(in), FileRef.read(in), new RoaringBitmap());
              chunk.shadowed.deserialize(in);
              chunks.add(chunk);
            }
            List<FileRef> removedIds = new ArrayList<>();
            for (int left = contents.version() == 1 ? 0 : in.readInt(); left > 0; left--) {
              removedIds.add(FileRef.read(in));
            }
            return new BulkManifest(chunks, removedIds);
          }
        });
  }
}
