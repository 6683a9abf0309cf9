package org.halvern.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows one of the README's known issues, and so is an {@link ExpectedFailure}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** Text in the failure that the bug causes. */
  String value();

  /** False for a bug that shows only in some runs, whose test may therefore pass. */
  boolean always() default true;
}
