/**
 * Runs the code of queries in a new process, before its node says that it serves. Its patients are
 * invented, and it reads nothing of the node's and calls no other.
 */
@NullMarked
package org.halvern.cli.warmup;

import org.jspecify.annotations.NullMarked;
