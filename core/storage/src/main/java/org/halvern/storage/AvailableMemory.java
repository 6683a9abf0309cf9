package org.halvern.storage;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The bytes that Linux can still give, whoever holds the rest; elsewhere there is no bound. Java's
 * own figure would count the cache of files as taken.
 *
 * @param root that of the file system
 */
record AvailableMemory(Path root) implements LongSupplier {
  private static final Splitter WORDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  @Override
  public long getAsLong() {
    long ofMachine =
        numberAfter("MemAvailable:", "proc/meminfo").map(kib -> kib << 10).orElse(Long.MAX_VALUE);
    long ofContainer =
        wordsOf("sys/fs/cgroup/memory.max").stream()
            .findFirst()
            .map(Longs::tryParse)
            .flatMap(most -> numberAfter("anon", "sys/fs/cgroup/memory.stat").map(n -> most - n))
            .orElse(Long.MAX_VALUE);
    return Math.min(ofMachine, ofContainer);
  }

  private Optional<Long> numberAfter(String key, String file) {
    return wordsOf(file).stream()
        .dropWhile(word -> !word.equals(key))
        .skip(1)
        .findFirst()
        .map(Longs::tryParse);
  }

  private List<String> wordsOf(String file) {
    try {
      return WORDS.splitToList(Files.readString(root.resolve(file)));
    } catch (IOException absent) {
      return List.of();
    }
  }
}
