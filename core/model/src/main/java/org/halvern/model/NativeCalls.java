package org.halvern.model;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Calls the operating system, for the few things that Java cannot ask of it. */
public final class NativeCalls {
  private static final Map<String, MethodHandle> FUNCTIONS = new ConcurrentHashMap<>();

  private NativeCalls() {}

  /**
   * For a function that takes only integers and addresses, each of which has a register of its own.
   * Of an {@code int} result, only the lower half counts.
   */
  public static long call(String name, long... arguments) {
    MethodHandle function = FUNCTIONS.computeIfAbsent(name, _ -> find(name, arguments.length));
    try {
      return (Long) function.invokeWithArguments(Arrays.stream(arguments).boxed().toList());
    } catch (Throwable e) {
      Throwables.throwIfUnchecked(e);
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle find(String name, int arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(
            JAVA_LONG, Collections.nCopies(arguments, JAVA_LONG).toArray(MemoryLayout[]::new)));
  }
}
