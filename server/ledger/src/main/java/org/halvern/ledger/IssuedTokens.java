package org.halvern.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Nothing;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.SignOut;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.ledger.wire.TokenList;
import org.halvern.ledger.wire.TokenName;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.Deadline;
import org.halvern.node.auth.Authenticator;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.auth.TokenRole;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.work.NodeThreads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the ledger's tokens, held on a lease. The copy is trusted for {@link #LEASE}
 * from the moment at which the node asked whether it is current, so once that long has passed since
 * a revocation no node accepts the token, whoever is paused or cut off.
 *
 * <p>Refusing on a lapsed lease costs no availability, since writes, queries and exports need the
 * ledger anyway. Reading a node's status does not, so for that alone any copy will do, even the one
 * on disk after a restart, if the sites know of no {@link Revocations revocation}. The lease is
 * renewed ahead of time, but only while tokens are in use.
 */
public final class IssuedTokens implements Authenticator, AutoCloseable {
  /** What every issued token starts with. Nothing else is worth asking the ledger about. */
  public static final String PREFIX = "hv1_";

  public static final Duration LEASE = Duration.ofSeconds(3);

  private static final Logger LOG = LoggerFactory.getLogger(IssuedTokens.class);
  private static final Nothing NOTHING = Nothing.getDefaultInstance();
  private static final Duration RENEW_WHILE_USED_WITHIN = Duration.ofMinutes(10);
  private static final Duration MOST_WAIT_FOR_STATUS = Duration.ofMillis(500);

  /** However many unknown tokens arrive, they reach the ledger no more often than this. */
  private static final Duration CHECK_SPACING = Duration.ofMillis(100);

  private static final String FILE_HEADER = "halvern issued tokens, version 1\n";

  private record Known(Principal holder, boolean revoked) {}

  /**
   * @param doubt why it says nothing of the tokens that it lacks; empty if it is whole
   */
  private record Copy(
      long version,
      int epoch,
      long witnesses,
      Map<String, Known> byHash,
      SignOuts signOuts,
      Deadline lease,
      String doubt) {
    @Nullable Known find(String hash) {
      Known known = byHash.get(hash);
      if (known == null && !doubt.isEmpty()) {
        throw new Refusal(Refusal.Kind.UNAVAILABLE, doubt);
      }
      return known;
    }
  }

  private final Ledger ledger;
  private final Predicate<TokenName> isRevokedBySites;
  private final LongSupplier witnesses;
  private final Path file;
  private final InstantSource clock;
  private final Semaphore demand = new Semaphore(0);
  private final Thread checker;
  private volatile Copy copy;

  /** The tokens that a ledger in doubt has made since its restart. They are never saved. */
  private volatile Copy newTokens = copyOf(TokenList.getDefaultInstance(), Deadline.now());

  private volatile Deadline inUse = Deadline.now();

  /** Completed by a check that has not been sent yet. */
  private final AtomicReference<CompletableFuture<Copy>> nextCheck =
      new AtomicReference<>(new CompletableFuture<>());

  /**
   * @param isRevokedBySites refuses if they cannot say
   * @param witnesses the copy is read again, used or not, whenever this changes
   */
  IssuedTokens(
      Ledger ledger,
      Predicate<TokenName> isRevokedBySites,
      LongSupplier witnesses,
      Path file,
      InstantSource clock) {
    this.witnesses = witnesses;
    this.isRevokedBySites = isRevokedBySites;
    this.ledger = ledger;
    this.file = file;
    this.clock = clock;
    this.copy = copyOf(load(), Deadline.now());
    if (mustRead()) {
      demand.release();
    }
    this.checker = Thread.startVirtualThread(NodeThreads.vital(this::keepChecking));
  }

  @Override
  public Optional<Principal> authenticate(String token, Permission needed) {
    if (!token.startsWith(PREFIX)) {
      return Optional.empty();
    }
    String hash = Authenticator.hash(token);
    Copy partial = newTokens;
    Copy current = !partial.lease.passed() && partial.byHash.containsKey(hash) ? partial : copy;
    Known known = current.byHash.get(hash);
    // One that is unknown may have been made a moment ago. A revoked one stays revoked.
    if (known == null || (!known.revoked && current.lease.passed())) {
      boolean anyCopyWillDo = known != null && needed.equals(Permission.STATUS);
      try {
        known = checked(anyCopyWillDo ? MOST_WAIT_FOR_STATUS : Ledger.TIMEOUT).find(hash);
      } catch (Refusal ledgerIsAway) {
        if (known == null || !anyCopyWillDo) {
          throw ledgerIsAway;
        }
        TokenName name =
            TokenName.newBuilder().setName(known.holder.name()).setEpoch(current.epoch).build();
        known = new Known(known.holder, isRevokedBySites.test(name));
      }
    }
    if (known == null) {
      return Optional.empty();
    } else if (known.revoked) {
      throw new Refusal(Refusal.Kind.UNAUTHENTICATED, "this token was revoked");
    }
    Instant expires = known.holder.expires().orElseThrow();
    if (!clock.instant().isBefore(expires)) {
      throw new Refusal(Refusal.Kind.UNAUTHENTICATED, "this token expired at " + expires);
    }
    inUse = Deadline.after(RENEW_WHILE_USED_WITHIN);
    return Optional.of(known.holder);
  }

  /**
   * Refuses a person who has signed in if an admin has barred them, or may have.
   *
   * @param afterRebuild the rebuild since which the bars have been made anew, or 0
   * @return the sign-outs, which are as fresh as the bars
   */
  public SignOuts requireUnbarred(String person, int afterRebuild) {
    Copy current = copy;
    if (current.lease.passed()) {
      current = checked(Ledger.TIMEOUT);
    }
    if (current.find(person) != null) {
      throw new Refusal(Refusal.Kind.UNAUTHENTICATED, "an admin has revoked your access");
    } else if (current.epoch != afterRebuild) {
      throw new Refusal(
          Refusal.Kind.FORBIDDEN,
          "the ledger was rebuilt, and may have forgotten whose access was revoked; an admin must"
              + " revoke it again, and then set signIn.afterRebuild to "
              + current.epoch);
    }
    inUse = Deadline.after(RENEW_WHILE_USED_WITHIN);
    return current.signOuts;
  }

  /** All that were saved before this call. */
  public SignOuts currentSignOuts() {
    Copy current = checked(Ledger.TIMEOUT);
    if (!current.doubt.isEmpty()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, current.doubt);
    }
    return current.signOuts;
  }

  /** Other nodes may go by their earlier copies for one more {@link #LEASE}. */
  public void signOut(SignOut signOut) {
    var _ = ledger.callOnce(Command.newBuilder().setSignOut(signOut));
  }

  /** By the last copy, however old. */
  boolean listsAsRevoked(TokenName token) {
    Copy last = copy;
    return last.epoch == token.getEpoch()
        && last.byHash.values().stream()
            .anyMatch(known -> known.revoked && known.holder.name().equals(token.getName()));
  }

  /** Whether the last copy was read while these were the {@link Revocations#witnesses}. */
  boolean wasReadAmong(long witnesses) {
    return copy.witnesses == witnesses;
  }

  /** Whether the copy is still the one that this process found, on a disk that may be old. */
  boolean isFromDisk() {
    return copy.version < 0;
  }

  private boolean mustRead() {
    return isFromDisk() || !wasReadAmong(witnesses.getAsLong());
  }

  @Override
  public void close() {
    checker.interrupt();
  }

  /** A copy that was current at some moment after this call began. */
  private Copy checked(Duration patience) {
    CompletableFuture<Copy> check = Objects.requireNonNull(nextCheck.get());
    demand.release();
    return Deadline.after(patience)
        .await(
            ledger
                .contact()
                .unlessLost(check.copy(), LedgerContact.CUT_OFF + ". So it cannot check the token"),
            "this node cannot check the token, since the ledger does not answer");
  }

  private void keepChecking() {
    try {
      while (true) {
        boolean asked = demand.tryAcquire(LEASE.toMillis() / 2, TimeUnit.MILLISECONDS);
        if (asked || !inUse.passed() || mustRead()) {
          demand.drainPermits();
          check(nextCheck.getAndSet(new CompletableFuture<>()));
          Thread.sleep(CHECK_SPACING);
        }
      }
    } catch (InterruptedException closed) {
      LOG.debug("Stopped checking tokens");
    }
  }

  private void check(CompletableFuture<Copy> waiting) {
    Deadline lease = Deadline.after(LEASE);
    try {
      Copy known = copy;
      long among = witnesses.getAsLong();
      if (known.witnesses == among && isCurrent(known.version)) {
        copy = new Copy(known.version, known.epoch, among, known.byHash, known.signOuts, lease, "");
      } else {
        TokenList list =
            ask(Command.newBuilder().setReadTokens(NOTHING)).getTokenList().toBuilder()
                .setWitnesses(among)
                .build();
        if (!list.getDoubt().isEmpty()) {
          newTokens = copyOf(list, lease);
          waiting.complete(newTokens);
          return;
        }
        copy = copyOf(list, lease);
        save(list);
      }
      waiting.complete(copy);
    } catch (RuntimeException e) {
      waiting.completeExceptionally(e);
    }
  }

  private boolean isCurrent(long version) {
    Result result = ask(Command.newBuilder().setTokenVersion(NOTHING));
    return result.hasNumber() && result.getNumber() == version;
  }

  private Result ask(Command.Builder command) {
    return ledger.call(command.setTakesNewTokens(true));
  }

  private static Copy copyOf(TokenList list, Deadline lease) {
    Map<String, Known> byHash = new HashMap<>();
    for (StoredToken token : list.getTokensList()) {
      // A role from a newer release allows nothing here.
      List<TokenRole> roles =
          token.getRolesList().stream().flatMap(role -> TokenRole.parse(role).stream()).toList();
      Optional<Instant> expires = Optional.of(Instant.ofEpochMilli(token.getExpiresMillis()));
      var holder = new Principal(token.getName(), roles, expires, token.getRequestsPerMinute());
      byHash.put(token.getHash(), new Known(holder, token.getRevoked()));
    }
    return new Copy(
        list.getVersion(),
        list.getEpoch(),
        list.getWitnesses(),
        byHash,
        new SignOuts(list.getSignOuts()),
        lease,
        list.getDoubt());
  }

  private void save(TokenList list) {
    try {
      ClusterDirectory.writePrivately(
          file, FILE_HEADER + Base64.getEncoder().encodeToString(list.toByteArray()));
    } catch (IOException e) {
      LOG.warn("Could not keep a copy of the tokens: {}", e.toString());
    }
  }

  /** Its version is dropped, so that the first check replaces it, damaged or not. */
  private TokenList load() {
    try {
      String text = Files.exists(file) ? Files.readString(file) : "";
      if (text.startsWith(FILE_HEADER)) {
        byte[] bytes = Base64.getDecoder().decode(text.substring(FILE_HEADER.length()));
        TokenList list = TokenList.parseFrom(bytes);
        // Release 0.2.0 saved no epoch, but each one starts the versions afresh.
        int epoch = (int) (list.getVersion() / SiteVersion.EPOCH_SPAN);
        return list.toBuilder().setEpoch(epoch).setVersion(-1).build();
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("Passing over {}, which is damaged", file);
    }
    return TokenList.getDefaultInstance();
  }
}
