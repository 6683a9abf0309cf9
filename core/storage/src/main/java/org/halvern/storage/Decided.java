package org.halvern.storage;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Target;

/**
 * Marks what applying a log entry may ask of the store. Its result and its effect follow from the
 * entries so far, and never from how far flushes, compaction or erasure have got on this replica.
 * On a type, it holds for all of its own methods. {@code DecidedCallsTest} refuses any other call
 * that an entry can reach, and {@code SameVerdictsTest} tries the claim.
 */
@Documented
@Target({ElementType.METHOD, ElementType.TYPE})
public @interface Decided {}
