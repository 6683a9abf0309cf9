package org.halvern.ledger;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.halvern.ledger.wire.LinksCopied;
import org.halvern.ledger.wire.MergedPair;
import org.halvern.ledger.wire.MergedPairs;
import org.halvern.ledger.wire.MergesAtLoss;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.PairsAfter;
import org.halvern.ledger.wire.RecordKeys;
import org.halvern.model.ErrorCode;
import org.halvern.model.Refusal;
import org.halvern.node.NodeContext;
import org.halvern.node.config.NodeConfig;
import org.halvern.node.config.Role;
import org.halvern.node.rpc.RpcMethod;

/**
 * Only a site knows which records its loads have merged, and it cannot tell who is hidden. These
 * calls put the two together at the ledger. They block.
 */
public record MergeCalls(NodeContext node) {
  public static final int PAIRS_PER_CALL = 16_384;

  /** Served by a site's leader: its merges, with those of loads that may yet count. */
  public static final RpcMethod<PairsAfter, MergedPairs> LIST =
      RpcMethod.unary("merges.v1/List", PairsAfter.parser(), MergedPairs.parser(), Role.LEDGER);

  /** Served by the ledger: the records that are visible, while the other of a pair is hidden. */
  public static final RpcMethod<MergedPairs, RecordKeys> COMPARE =
      RpcMethod.unary("merges.v1/Compare", MergedPairs.parser(), RecordKeys.parser(), Role.SITE);

  /** Served by the ledger, which hides the records that a withdrawal has missed. It names none. */
  public static final RpcMethod<MergedPairs, RecordKeys> CARRY =
      RpcMethod.unary("merges.v1/Carry", MergedPairs.parser(), RecordKeys.parser(), Role.SITE);

  /** A site of release 0.5.0 asks this before it erases, so the ledger refuses a recovering one. */
  public static final RpcMethod<MergedPairs, RecordKeys> PARTED =
      RpcMethod.unary("merges.v1/Parted", MergedPairs.parser(), RecordKeys.parser(), Role.SITE);

  /** Served by the ledger, which brings its copy of the caller's links up to date. */
  public static final RpcMethod<Nothing, LinksCopied> COPY =
      RpcMethod.unary("merges.v1/Copy", Nothing.parser(), LinksCopied.parser(), Role.SITE);

  /** Served by the ledger since release 0.7.0, for a site that is about to recover. */
  public static final RpcMethod<PairsAfter, MergesAtLoss> AT_LOSS =
      RpcMethod.unary("merges.v1/AtLoss", PairsAfter.parser(), MergesAtLoss.parser(), Role.SITE);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  public Set<ByteString> shownBesideHidden(List<MergedPair> pairs) {
    Set<ByteString> shown = new HashSet<>();
    Lists.partition(pairs, PAIRS_PER_CALL)
        .forEach(some -> shown.addAll(compare(COMPARE, some).getKeysList()));
    return shown;
  }

  /** The ledger also follows the site's changes of ids, so it is called even with no pairs. */
  public void carryWithdrawals(List<MergedPair> pairs) {
    if (pairs.isEmpty()) {
      var _ = compare(CARRY, pairs);
    }
    Lists.partition(pairs, PAIRS_PER_CALL).forEach(some -> compare(CARRY, some));
  }

  /** False if the site must ask again. */
  public boolean haveLinksCopied() {
    return call(COPY, Nothing.getDefaultInstance()).getDone();
  }

  /** All pages. Empty if the ledger cannot vouch for the merges that the site had at that loss. */
  public Optional<MergesAtLoss> mergesAtLoss(int loss) {
    MergesAtLoss.Builder all = MergesAtLoss.newBuilder();
    PairsAfter after = PairsAfter.getDefaultInstance();
    while (true) {
      MergesAtLoss page = call(AT_LOSS, after, Optional.of(MergesAtLoss.getDefaultInstance()));
      if (page.getLoss() != loss) {
        return Optional.empty();
      } else if (page.getKnownCount() == 0) {
        return Optional.of(all.build());
      }
      all.mergeFrom(page);
      after = PairsAfter.newBuilder().setRecord(page.getKnownList().getLast().getRecord()).build();
    }
  }

  /** The next pairs in the order of their records. A page has all of a record's pairs, or none. */
  public static List<MergedPair> pageOf(Stream<MergedPair> pairs, PairsAfter after) {
    Comparator<ByteString> byKey = ByteString.unsignedLexicographicalComparator();
    List<MergedPair> rest =
        pairs
            .filter(pair -> byKey.compare(pair.getRecord(), after.getRecord()) > 0)
            .sorted(Comparator.comparing(MergedPair::getRecord, byKey))
            .toList();
    int end = Math.min(rest.size(), PAIRS_PER_CALL);
    while (end < rest.size() && rest.get(end).getRecord().equals(rest.get(end - 1).getRecord())) {
      end++;
    }
    return rest.subList(0, end);
  }

  private RecordKeys compare(RpcMethod<MergedPairs, RecordKeys> method, List<MergedPair> pairs) {
    return call(method, MergedPairs.newBuilder().addAllPairs(pairs).build());
  }

  private <Q, R> R call(RpcMethod<Q, R> method, Q request) {
    return call(method, request, Optional.empty());
  }

  /**
   * @param ofLastRelease stands for the reply of a ledger that does not have the method yet
   */
  private <Q, R> R call(RpcMethod<Q, R> method, Q request, Optional<R> ofLastRelease) {
    for (NodeConfig ledger : node.cluster().nodes(Role.LEDGER)) {
      try {
        return node.rpcClient().callDirect(ledger, method, request, TIMEOUT).join();
      } catch (CompletionException e) {
        if (ofLastRelease.isPresent()
            && String.valueOf(e.getMessage()).endsWith("it has no method " + method.name())) {
          return ofLastRelease.get();
        }
        // Any of its nodes can answer.
      }
    }
    throw new Refusal(
        ErrorCode.NO_LEDGER,
        "linked records must be compared with the withdrawals, and the ledger is out of reach");
  }
}
