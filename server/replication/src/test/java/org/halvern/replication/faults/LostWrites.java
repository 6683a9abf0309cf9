package org.halvern.replication.faults;

import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * What a failed sync does on Linux. The bytes that it was to write stay readable, no later sync
 * writes them, and a power cut loses them.
 */
final class LostWrites {
  private static final ScopedValue<Boolean> AT_WORK = ScopedValue.newInstance();

  /** The second name follows the file through renames, and keeps its inode from being reused. */
  private static final class Tracked {
    final Path secondName;
    final BitSet lost = new BitSet();
    byte[] atLastSync = {};

    Tracked(Path secondName) {
      this.secondName = secondName;
    }
  }

  private final Path scratch;
  private final Map<Object, Tracked> byInode = new HashMap<>();

  LostWrites(Path scratch) {
    this.scratch = scratch;
  }

  /** Whether a file call is one of its own. */
  static boolean isAtWork() {
    return AT_WORK.isBound();
  }

  void note(String call, Object[] arguments, boolean fails) {
    boolean empties =
        !fails
            && arguments.length > 1
            && arguments[1] instanceof Set<?> options
            && options.contains(TRUNCATE_EXISTING);
    if (empties || call.equals("force")) {
      Path file = Path.of(arguments[0].toString());
      ScopedValue.where(AT_WORK, true).run(() -> update(file, empties, fails));
    }
  }

  private synchronized void update(Path file, boolean empties, boolean fails) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      if (!attributes.isRegularFile()) {
        return;
      }
      Tracked tracked = byInode.get(attributes.fileKey());
      if (tracked == null) {
        tracked = new Tracked(Files.createLink(scratch.resolve("" + byInode.size()), file));
        byInode.put(attributes.fileKey(), tracked);
      }
      byte[] now = empties ? new byte[0] : Files.readAllBytes(tracked.secondName);
      byte[] before = Arrays.copyOf(tracked.atLastSync, now.length);
      for (int at = 0; at < now.length; at++) {
        if (now[at] != before[at]) {
          tracked.lost.set(at, fails);
        }
      }
      tracked.lost.clear(now.length, Math.max(now.length, tracked.lost.length()));
      tracked.atLastSync = now;
    } catch (NoSuchFileException newOrDeleted) {
      // It has nothing to lose.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void lose() throws IOException {
    for (Tracked tracked : byInode.values()) {
      if (!tracked.lost.isEmpty()) {
        byte[] bytes = Files.readAllBytes(tracked.secondName);
        tracked.lost.get(0, bytes.length).stream().forEach(at -> bytes[at] = 0);
        Files.write(tracked.secondName, bytes);
      }
    }
  }
}
