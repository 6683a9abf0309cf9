package org.halvern.node.http;

import io.javalin.http.Context;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.halvern.model.ErrorCode;
import org.halvern.model.HeapShare;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.auth.Authenticator;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.work.MemoryBudget;

/** What every request passes before its route: a valid token, its rate, and the permission. */
final class Gate {
  static final String CHECK_IS_LATE =
      "this node cannot check the token in time, since the ledger does not answer";

  private static final String BEARER = "Bearer ";
  private static final long QUICK_CHECK_MILLIS = 20;
  private static final Duration NO_LIMIT = Duration.ofDays(1);

  private final Authenticator files;
  private final Optional<HospitalVeto> veto;
  private final MeterRegistry metrics;
  private final RateLimits rates = new RateLimits(System::nanoTime);

  /** For the bodies of requests whose tokens have yet to be checked. */
  private final MemoryBudget unchecked =
      new MemoryBudget(HeapShare.UNCHECKED_BODIES.bytes(), CHECK_IS_LATE, Optional.empty());

  private volatile Authenticator issued = (_, _) -> Optional.empty();

  Gate(Authenticator files, Optional<HospitalVeto> veto, MeterRegistry metrics) {
    this.veto = veto;
    this.files = files;
    this.metrics = metrics;
    // An alert on a rate needs the series to exist before the first denial.
    List.of("token", "rate", "role").forEach(this::denials);
  }

  private Counter denials(String reason) {
    return metrics.counter("halvern.http.denied", "reason", reason);
  }

  synchronized void alsoAccept(Authenticator more) {
    Authenticator before = issued;
    issued =
        (token, needed) ->
            before.authenticate(token, needed).or(() -> more.authenticate(token, needed));
  }

  Principal admit(Context request, Permission needed, HttpServer.TimeLimit limit)
      throws IOException {
    String stage = "token";
    try {
      Principal principal = authenticate(request, needed, limit);
      stage = "rate";
      limitRate(request, principal);
      stage = "role";
      principal.require(needed);
      veto.ifPresent(hospital -> hospital.admit(request, needed));
      return principal;
    } catch (Refusal refusal) {
      denials(stage).increment();
      throw refusal;
    }
  }

  private Principal authenticate(Context request, Permission needed, HttpServer.TimeLimit limit)
      throws IOException {
    String header = request.header("Authorization");
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new Refusal(
          Refusal.Kind.UNAUTHENTICATED,
          "send a token in the header \"Authorization: Bearer TOKEN\"");
    }
    String token = header.substring(BEARER.length()).strip();
    Optional<Principal> holder = files.authenticate(token, needed);
    if (holder.isEmpty()) {
      holder = within(limit, request, () -> issued.authenticate(token, needed));
    }
    TokenCheck.keep(request, () -> holderOf(token, needed));
    return valid(holder);
  }

  Principal holderOf(String token, Permission needed) {
    return valid(files.authenticate(token, needed).or(() -> issued.authenticate(token, needed)));
  }

  private static Principal valid(Optional<Principal> holder) {
    return holder.orElseThrow(
        () -> new Refusal(Refusal.Kind.UNAUTHENTICATED, "this token is not valid"));
  }

  /** An unauthenticated request's body is read only if its check has to wait for the ledger. */
  private Optional<Principal> within(
      HttpServer.TimeLimit limit, Context request, Supplier<Optional<Principal>> check)
      throws IOException {
    if (limit.equals(HttpServer.TimeLimit.NONE)) {
      return check.get();
    }
    var checked = CompletableFuture.supplyAsync(check, Thread::startVirtualThread);
    checked
        .handle((_, _) -> true)
        .completeOnTimeout(false, QUICK_CHECK_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    try (MemoryBudget.Account memory = unchecked.open()) {
      Optional<Duration> stated =
          checked.isDone()
              ? Optional.empty()
              : limit.statedIn(RequestBody.peek(request, memory::charge));
      Deadline deadline =
          new Deadline(ClientWatch.arrivalNanos(request) + stated.orElse(NO_LIMIT).toNanos());
      return deadline.await(checked, CHECK_IS_LATE);
    }
  }

  /** 503 rather than 429, since clients are told that a write refused with a 4xx is final. */
  private void limitRate(Context request, Principal principal) {
    Duration wait = rates.take(principal.name(), principal.requestsPerMinute());
    if (wait.isPositive()) {
      request.header("Retry-After", Long.toString(wait.toSeconds() + 1));
      throw new Refusal(
          ErrorCode.RATE_LIMITED,
          "this token has passed its limit of %d requests a minute; try again shortly"
              .formatted(principal.requestsPerMinute()));
    }
  }
}
