package org.halvern.formats.kept;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Lets one command at a time use a folder. It ends with the process, however that ends. */
final class FolderLock implements Closeable {
  /** A file's lock belongs to the whole process, so its threads take turns here. */
  private static final Map<Path, Semaphore> TURNS = new ConcurrentHashMap<>();

  private final Semaphore turn;
  private final FileChannel file;

  /**
   * @param realFile a path with no link in it
   * @param whenWaiting is told if another command has the lock
   */
  FolderLock(Path realFile, Runnable whenWaiting) throws IOException {
    turn = TURNS.computeIfAbsent(realFile, _ -> new Semaphore(1));
    if (!turn.tryAcquire()) {
      whenWaiting.run();
      turn.acquireUninterruptibly();
    }
    FileChannel opened = null;
    try {
      opened = SourceFolder.openPrivately(realFile, CREATE, WRITE);
      if (opened.tryLock() == null) {
        whenWaiting.run();
        opened.lock();
      }
      file = opened;
    } catch (IOException | RuntimeException e) {
      try (FileChannel _ = opened) {
        throw e;
      } finally {
        turn.release();
      }
    }
  }

  @Override
  public void close() throws IOException {
    try {
      file.close();
    } finally {
      turn.release();
    }
  }
}
