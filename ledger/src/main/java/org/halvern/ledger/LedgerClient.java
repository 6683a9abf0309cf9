package org.halvern.ledger;

import java.io.IOException;
import java.time.InstantSource;
import java.util.function.Supplier;
import org.halvern.ledger.wire.Holdings;
import org.halvern.ledger.wire.LedgerMethods;
import org.halvern.node.NodeContext;
import org.halvern.node.config.Role;
import org.jspecify.annotations.Nullable;

/** A node's way to the ledger. Make one for each node, while its role starts. */
public final class LedgerClient implements AutoCloseable {
  private static final String TOKENS_FILE = "issued-tokens";

  private final NodeContext node;
  private final Ledger ledger;
  private final AuditTrail audit;
  private final Snapshots snapshots;
  private final IssuedTokens tokens;
  private @Nullable DirectoryFollower follower;

  /** Makes the node accept the ledger's tokens, and a witness of how far it got. */
  public LedgerClient(NodeContext node) throws IOException {
    this.node = node;
    ledger =
        new RemoteLedger(
            () -> node.cluster().nodes(Role.LEDGER),
            (to, request, timeout) ->
                node.rpcClient().callDirect(to, LedgerMethods.CALL, request, timeout),
            new Witnessing(node));
    audit = new AuditTrail(ledger, node.self().name());
    snapshots = new SnapshotCalls(ledger, audit);
    tokens = new IssuedTokens(ledger, node.dataDir().resolve(TOKENS_FILE), InstantSource.system());
    node.http().alsoAccept(tokens);
  }

  /** For a replica of the named site, which should keep the result. */
  public SiteLedger site(String name) {
    return new SiteCalls(ledger, name);
  }

  /**
   * Lets the ledger ask this site replica what it has applied, which it does before an admin may
   * accept a loss. It asks whether or not the replica leads.
   */
  public void showHoldings(Supplier<SiteReport> applied, SiteLedger.Lineage lineage) {
    node.rpcServer()
        .handleBlocking(
            LedgerMethods.HOLDINGS,
            (point, _) -> {
              SiteReport report = applied.get();
              return Holdings.newBuilder()
                  .setPoint(Messages.point(report))
                  .addAllParts(Messages.parts(report))
                  .setHoldsAskedPoint(
                      point.getPosition() == 0
                          || lineage.holds(point.getPosition(), point.getHash()))
                  .build();
            });
  }

  public Snapshots snapshots() {
    return snapshots;
  }

  /** Starts copying the directory, on the first call. Sites may not: it names others' patients. */
  public synchronized Directories followDirectory() {
    if (follower == null) {
      follower = new DirectoryFollower(ledger);
    }
    return follower;
  }

  public AuditTrail audit() {
    return audit;
  }

  public Blobs blobs() {
    return new Blobs(ledger);
  }

  /** For ledger nodes alone. */
  public LedgerAdmin admin() {
    return new LedgerAdmin(ledger, audit);
  }

  @Override
  public synchronized void close() {
    tokens.close();
    if (follower != null) {
      follower.close();
    }
  }
}
