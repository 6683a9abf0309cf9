package org.halvern.node;

import com.google.common.base.Throwables;
import java.util.Locale;
import java.util.Optional;
import org.halvern.model.UnknownFormatException;
import org.halvern.node.rpc.RpcException;

/**
 * Something wrong that a node knows of. Programs act on the cause and the effect, never on the
 * text.
 *
 * @param text a sentence for the operator: what is wrong, and what to do
 */
public record Problem(Cause cause, Effect effect, String text) {
  /** Why. Only {@link #DATA_LOST} may be answered with a step that gives up data. */
  public enum Cause {
    /** A folder, a peer or the ledger belongs to another cluster, group or release. */
    MISMATCH(true),
    /** Every copy in the group lacks writes that were acknowledged. */
    DATA_LOST(true),
    /** The ledger has forgotten something that a site knows. */
    LEDGER_FORGOT(true),
    /** A native library will not load. */
    LIBRARY(true),
    /** Another process owns its data folder. */
    IN_USE(true),
    /** Replicas with the same log have different contents. */
    DIVERGED(true),
    CONFIGURATION(false),
    CERTIFICATE(false),
    CLOCK(false),
    /** Nodes that it needs do not answer. */
    UNREACHABLE(false),
    /** Its disk is full, or fails. */
    DISK(false),
    /** It has found a damaged file. */
    DAMAGE(false),
    OTHER(false);

    private final boolean awaitsAdmin;

    Cause(boolean awaitsAdmin) {
      this.awaitsAdmin = awaitsAdmin;
    }

    /** Whether no amount of waiting ends it. */
    public boolean awaitsAdmin() {
      return awaitsAdmin;
    }
  }

  /** What it stops, which the nodes' states would not show. */
  public enum Effect {
    NONE,
    /** This node cannot serve its clients, though the others of its group may. */
    STOPS_NODE,
    /** The node's site takes no writes. Said by a ledger node: some site takes none. */
    STOPS_WRITES,
    /** Answers are incomplete or refused, and writes may be too. */
    STOPS_QUERIES
  }

  public Problem(Cause cause, String text) {
    this(cause, Effect.NONE, text);
  }

  /** The problem that a failure names, if it names one. */
  public static Optional<Problem> behind(Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof ProblemRefusal refusal) {
        return Optional.of(refusal.problem());
      } else if (cause instanceof RpcException call) {
        return call.problem();
      } else if (cause instanceof UnknownFormatException) {
        return Optional.of(new Problem(Cause.MISMATCH, String.valueOf(cause.getMessage())));
      } else if (cause instanceof LinkageError) {
        return Optional.of(
            new Problem(
                Cause.LIBRARY,
                "a library does not load (%s), and the data is not at fault; check that the temporary folder %s has room and lets programs run, then restart the node"
                    .formatted(
                        Throwables.getRootCause(cause), System.getProperty("java.io.tmpdir"))));
      }
    }
    return Optional.empty();
  }

  /** Whether clients had better go to another node. */
  public boolean stopsNode() {
    return effect == Effect.STOPS_NODE || cause == Cause.DISK;
  }

  /** A cause or an effect as JSON spells it. */
  public static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
