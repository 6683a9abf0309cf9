package org.halvern.site.write;

/** The hospital's consent to the write, load or unload that this thread is working on. */
public final class WriteConsent {
  private static final ScopedValue<Runnable> CHECK = ScopedValue.newInstance();

  private WriteConsent() {}

  /**
   * @param check refuses once the consent has been taken back
   */
  public static <T, X extends Throwable> T during(Runnable check, ScopedValue.CallableOp<T, X> work)
      throws X {
    check.run();
    return ScopedValue.where(CHECK, check).call(work);
  }

  /** Call it after each wait that comes before the change is logged. */
  static void require() {
    CHECK.orElse(() -> {}).run();
  }
}
