package org.halvern.testkit;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/**
 * Runs a test of a bug that is still open. It counts as skipped if it fails for that bug's reason,
 * and as failed if it passes or fails for another.
 */
public final class ExpectedFailure implements InvocationInterceptor {
  /**
   * @param reason text in the message of the failure, or of one of its causes
   */
  public static void run(String reason, Executable test) throws Throwable {
    skipIfItShows(reason, test);
    throw new AssertionError(
        "The known bug is gone. Remove its mark, and its line in the README: " + reason);
  }

  private static void skipIfItShows(String reason, Executable test) throws Throwable {
    try {
      test.execute();
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause.toString().contains(reason)) {
          throw new TestAbortedException("known bug: " + reason);
        }
      }
      throw failure;
    }
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
    if (bug.always()) {
      run(bug.value(), test::proceed);
    } else {
      skipIfItShows(bug.value(), test::proceed);
    }
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }
}
