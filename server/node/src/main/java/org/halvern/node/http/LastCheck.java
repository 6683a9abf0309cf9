package org.halvern.node.http;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.halvern.model.Refusal;
import org.halvern.node.Deadline;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;

/**
 * The gate before a reply's first byte. If a request that reads is over a second old by then, its
 * token is checked again, with whatever else its reply rests on. A hospital's veto counts at any
 * age. No route has to ask for that: {@link HttpServer} passes a whole reply through it, and {@link
 * StreamedReply} a streamed one.
 */
public final class LastCheck {
  private static final String ATTRIBUTE = "last check";

  /** For so long a check holds, that of the request's arrival too. */
  private static final Duration FRESH = Duration.ofSeconds(1);

  private static final Duration USUAL_LIMIT = Duration.ofSeconds(5);

  /**
   * What a reply rests on besides its token.
   *
   * @param require throws unless it is known by the deadline to hold still
   * @param due gives the deadline of a check that begins now
   */
  public record Premise(Consumer<Deadline> require, Supplier<Deadline> due) {
    private static final Premise NONE = new Premise(_ -> {}, () -> Deadline.after(USUAL_LIMIT));
  }

  /** Makes a reply. */
  @FunctionalInterface
  public interface Sending {
    void run() throws IOException;
  }

  private final Context request;
  private final boolean reads;
  private volatile Premise premise = Premise.NONE;
  private volatile boolean isInsisted;

  /** Whether it has let a streamed reply begin, or has itself refused. */
  private volatile boolean hasSpoken;

  private LastCheck(Context request, boolean reads) {
    this.request = request;
    this.reads = reads;
  }

  /** Runs a route behind the gate. */
  static void around(Context request, Permission needed, Principal who, HttpServer.Route route)
      throws Exception {
    var check = new LastCheck(request, reads(request, needed));
    request.attribute(ATTRIBUTE, check);
    try {
      route.handle(request, who);
    } catch (Refusal refusal) {
      // The refusal of a query may name what is stored.
      if (refusal.kind() == Refusal.Kind.BAD_INPUT && !check.hasSpoken) {
        check.require();
      }
      throw refusal;
    }
    if (!check.hasSpoken) {
      check.beforeFirstByte();
    }
  }

  /**
   * The reply to an act must say that it was done, and a node's status is wanted most when the
   * ledger is away.
   */
  private static boolean reads(Context request, Permission needed) {
    return switch (needed.action()) {
      case STATUS -> false;
      case COUNT, MEMBERS, SITES, KEEP, RECRUIT, EXPORT, AUDIT ->
          !request.method().equals(HandlerType.DELETE);
      case IDENTITY, VOCABULARY, WRITE, ADMIN -> request.method().equals(HandlerType.GET);
    };
  }

  public static LastCheck of(Context request) {
    return requireNonNull(request.attribute(ATTRIBUTE));
  }

  /** Sends a reply that also rests on this. If that fails, the next reply has nothing of it. */
  public void sendOn(Premise rested, Sending sending) throws IOException {
    Set<String> headers = Set.copyOf(request.res().getHeaderNames());
    premise = rested;
    try {
      sending.run();
    } catch (IOException | RuntimeException failure) {
      if (!request.res().isCommitted()) {
        request.status(200);
        Set.copyOf(request.res().getHeaderNames()).stream()
            .filter(name -> !headers.contains(name) && !name.equalsIgnoreCase("Connection"))
            .forEach(name -> request.res().setHeader(name, null));
      }
      throw failure;
    } finally {
      premise = Premise.NONE;
    }
  }

  /** Has the check made however young the request is. */
  public void insist() {
    isInsisted = true;
  }

  /** Before an answer is stored. From then on it is history, and only the token counts. */
  public void settlePremise() {
    require();
    premise = Premise.NONE;
  }

  /** Nothing may wait between this and the first byte. */
  void beforeFirstByte() {
    hasSpoken = true;
    require();
    if (reads) {
      HospitalVeto.requireForReply(request);
    }
  }

  private void require() {
    boolean isFresh = System.nanoTime() - ClientWatch.arrivalNanos(request) <= FRESH.toNanos();
    if (!reads || (isFresh && !isInsisted)) {
      return;
    }
    Premise rested = premise;
    Deadline due = rested.due.get();
    Deadline stale;
    do {
      rested.require.accept(due);
      stale = Deadline.after(FRESH);
      // This seldom has to ask the ledger, but is then a wait like any other.
      TokenCheck.of(request).repeat(due);
    } while (stale.passed() && !rested.equals(Premise.NONE));
  }
}
