package org.halvern.storage.checkpoint;

import com.google.common.base.Throwables;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.halvern.storage.codec.SealedFile;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.files.StoreFiles;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.state.Kills;
import org.halvern.storage.state.Layer;
import org.halvern.storage.state.Stamps;
import org.halvern.storage.state.StoreHead;
import org.halvern.storage.state.StoreState;

/**
 * A flat folder of immutable files that holds a whole store, and the manifest that lists them.
 *
 * <pre>
 * body = stamp:i64 horizon:i64 waiting:Stamps withdrawn:Stamps count:i32 (part:i64 settledAt:i64)*
 *        count:i32 patients:FileRef* count:i32 (segment:FileRef adoptedAt:i64 Kills)*
 * </pre>
 *
 * @param state a state with no rows in its tails
 */
public record Checkpoint(
    StoreState state, List<StoreHead.Release> releases, List<FileRef> patients) {
  private static final String MANIFEST = "store.manifest";

  /** Links the segments into a folder that has the patients, writes the manifest and syncs. */
  public void writeTo(Path folder) {
    for (Layer layer : state.segments()) {
      StoreFiles.share(layer.segment().file.path, folder.resolve(layer.segment().ref.name()));
    }
    Path file = folder.resolve(MANIFEST);
    StoreFiles.on(file, () -> SealedFile.write(file, StoreFiles.CHECKPOINT_MANIFEST, this::write));
    StoreFiles.syncFolder(folder);
  }

  private void write(DataOutputStream out) throws IOException {
    out.writeLong(state.stamp());
    out.writeLong(state.horizon());
    state.waiting().write(out);
    state.withdrawn().write(out);
    out.writeInt(releases.size());
    for (StoreHead.Release release : releases) {
      out.writeLong(release.part());
      out.writeLong(release.settledAt());
    }
    out.writeInt(patients.size());
    for (FileRef file : patients) {
      file.write(out);
    }
    out.writeInt(state.segments().size());
    for (Layer layer : state.segments()) {
      layer.segment().ref.write(out);
      out.writeLong(layer.segment().adoptedAt());
      layer.kills().write(out);
    }
  }

  /** Verifies the manifest and the segments, and opens links to them made in the working folder. */
  public static Checkpoint open(Path folder, Path workFolder) {
    Path file = folder.resolve(MANIFEST);
    List<Layer> segments = new ArrayList<>();
    try {
      return StoreFiles.on(
          file,
          () -> {
            SealedFile.Contents manifest = SealedFile.read(file, StoreFiles.CHECKPOINT_MANIFEST);
            return read(manifest.body(), folder, workFolder, segments);
          });
    } catch (RuntimeException e) {
      StoreHead.release(segments);
      throw e;
    }
  }

  private static Checkpoint read(
      DataInputStream in, Path folder, Path workFolder, List<Layer> segments) throws IOException {
    long stamp = in.readLong();
    long horizon = in.readLong();
    Stamps waiting = Stamps.read(in);
    Stamps withdrawn = Stamps.read(in);
    List<StoreHead.Release> releases = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      releases.add(new StoreHead.Release(in.readLong(), in.readLong()));
    }
    List<FileRef> patients = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      patients.add(FileRef.read(in));
    }
    List<Supplier<Layer>> openers = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      FileRef ref = FileRef.read(in);
      long adoptedAt = in.readLong();
      Kills kills = Kills.read(in);
      openers.add(
          () -> {
            Segment segment = Segment.borrow(folder, ref, workFolder);
            segment.adoptAt(adoptedAt);
            return Layer.of(segment, kills);
          });
    }
    openAll(openers, segments);
    List<Layer> tails = List.of(Layer.emptyTail());
    var state = new StoreState(List.copyOf(segments), tails, waiting, withdrawn, stamp, horizon);
    return new Checkpoint(state, releases, patients);
  }

  /**
   * Opening verifies and repacks a segment, so a large store does it on every core. All that open
   * are in the list before any failure is thrown, for the caller to release.
   */
  private static void openAll(List<Supplier<Layer>> openers, List<Layer> opened) {
    List<CompletableFuture<Layer>> results;
    try (ExecutorService threads =
        Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(),
            Thread.ofPlatform().name("store-open-", 1).daemon().factory())) {
      results = openers.stream().map(open -> CompletableFuture.supplyAsync(open, threads)).toList();
    }
    Throwable failure = null;
    for (CompletableFuture<Layer> result : results) {
      if (result.state() == Future.State.SUCCESS) {
        opened.add(result.resultNow());
      } else if (failure == null) {
        failure =
            result.isDone() ? result.exceptionNow() : new CancellationException("interrupted");
      }
    }
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException(failure);
    }
  }
}
