package org.halvern.node.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.Set;
import org.halvern.node.config.Role;

/**
 * One remote method, declared once as a constant that its client and its server share. The name
 * carries the version of the wire format: {@code "ledger.v1/Call"}. A change that an older node
 * would misread takes a new version.
 *
 * @param <Q> the request
 * @param <R> the reply
 */
public final class RpcMethod<Q, R> {
  /** The largest request, note or reply. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  final Codec<Q> request;
  final Codec<R> reply;
  final Set<Role> callers;
  private final String name;

  private RpcMethod(String name, Codec<Q> request, Codec<R> reply, Role[] callers) {
    if (!name.matches("[a-z.]+\\.v[0-9]+/[A-Za-z]+")) {
      throw new IllegalArgumentException(name + " is not of the form service.v1/Method");
    }
    this.request = request;
    this.reply = reply;
    this.callers = Set.of(callers);
    this.name = name;
  }

  /** One request and one reply, open to nodes of the given roles. */
  public static <Q, R> RpcMethod<Q, R> unary(
      String name, Codec<Q> request, Codec<R> reply, Role... callers) {
    return new RpcMethod<>(name, request, reply, callers);
  }

  public static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> unary(
      String name, Parser<Q> request, Parser<R> reply, Role... callers) {
    return unary(name, Codec.of(request), Codec.of(reply), callers);
  }

  public String name() {
    return name;
  }
}
