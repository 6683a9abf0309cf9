package org.halvern.site.write;

import java.util.concurrent.Callable;

/** The hospital's consent to the load or unload that this thread is working on. */
public final class LoadConsent {
  private static final ScopedValue<Runnable> CHECK = ScopedValue.newInstance();

  private LoadConsent() {}

  /**
   * @param check refuses once the consent has been taken back
   */
  public static <T> T during(Runnable check, Callable<T> work) throws Exception {
    check.run();
    return ScopedValue.where(CHECK, check).call(work::call);
  }

  /** Building and copying a load can take minutes after its last byte has been read. */
  static void require() {
    CHECK.orElse(() -> {}).run();
  }
}
