package org.halvern.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file is missing or is not what was written, and the replica must be rebuilt from its peers. Or
 * an open file could not be read, and the store must be opened again to tell.
 */
public final class CorruptStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptStoreException(Path file, String problem) {
    this(file, problem, null);
  }

  public CorruptStoreException(Path file, String problem, @Nullable IOException readError) {
    super(file + ": " + problem, readError);
  }

  /** Whether the file may well be intact. */
  public boolean isReadError() {
    return getCause() != null;
  }
}
