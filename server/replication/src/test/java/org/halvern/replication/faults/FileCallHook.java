package org.halvern.replication.faults;

import java.util.function.BiPredicate;

/** Goes into the boot class path, so that the JDK's classes can reach it. */
public final class FileCallHook {
  /** Given a call's name and its arguments, the file first. */
  public static volatile BiPredicate<String, Object[]> fails;

  private FileCallHook() {}
}
