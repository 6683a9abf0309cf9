package org.halvern.formats.table;

import java.io.IOException;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Marks the places where a row is read otherwise than release 0.2 read it. An event's id is a hash
 * of its content, so such a row is converted a second time, by the old rules, to learn the ids
 * under which a site may hold it or its corrections.
 */
public final class Mended {
  /**
   * What a row became.
   *
   * @param previous by release 0.2; null if it is surely the same, or if that refused the row
   */
  public record Readings<T>(T current, @Nullable T previous) {}

  private static final class State {
    boolean byOldRules;
    boolean differs;
  }

  /** By thread, since the rules lie deep in code that knows nothing of rows. */
  private static final ThreadLocal<State> STATE = ThreadLocal.withInitial(State::new);

  private Mended() {}

  /** The first, unless the row is being converted as release 0.2 did. */
  public static <T> T or(T current, T previous) {
    if (current.equals(previous)) {
      return current;
    }
    State state = STATE.get();
    state.differs = true;
    return state.byOldRules ? previous : current;
  }

  /** Whether this is a row's second conversion, which is not to be counted. */
  public static boolean isSecondConversion() {
    return STATE.get().byOldRules;
  }

  public static <T> Readings<T> convert(Row row, Table.Conversion<T> conversion)
      throws IOException {
    State state = STATE.get();
    state.differs = false;
    T current = conversion.convert(row);
    if (!state.differs) {
      return new Readings<>(current, null);
    }
    state.byOldRules = true;
    try {
      return new Readings<>(current, conversion.convert(row));
    } catch (Refusal neverLoaded) {
      return new Readings<>(current, null);
    } finally {
      state.byOldRules = false;
    }
  }
}
