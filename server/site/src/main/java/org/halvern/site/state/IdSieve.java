package org.halvern.site.state;

import com.carrotsearch.hppc.BitMixer;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets some ids pass, and few others, so that a search of all holders' rows need not look each
 * event up. It takes 8 MiB however many they are, and reads them at its first use. For one thread.
 */
public final class IdSieve implements Predicate<String> {
  private static final int BITS = 1 << 26;

  private final Consumer<Consumer<String>> ids;
  private @Nullable BitSet bits;

  /**
   * @param ids passes on those that are to pass
   */
  public IdSieve(Consumer<Consumer<String>> ids) {
    this.ids = ids;
  }

  @Override
  public boolean test(String id) {
    return bits().get(bitOf(id));
  }

  private BitSet bits() {
    if (bits == null) {
      var found = new BitSet();
      ids.accept(id -> found.set(bitOf(id)));
      bits = found;
    }
    return bits;
  }

  private static int bitOf(String id) {
    return BitMixer.mix32(id.hashCode()) & (BITS - 1);
  }
}
