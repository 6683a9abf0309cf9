package org.halvern.node.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.halvern.node.config.Group;
import org.halvern.node.config.NodeConfig;

/** What one end of a connection says to the other. A text is a length byte and UTF-8. */
final class Message {
  /** The kinds of message, in the order of their numbers on the wire. */
  enum Type {
    /**
     * The caller's first: the protocol, the node it wants, its own name, its secret, its cluster,
     * its group and the group it wants, as texts. A replica that dials in order to be called
     * <em>offers</em> the connection by adding its address, its port and the id of its process. The
     * hub node then sends a hello of its own when it first calls.
     */
    HELLO(0),
    /** The timeout in milliseconds as an int32, the method's name as a text, and the request. */
    CALL(1),
    /** With a body, it lets a long reply that has begun be broken off. */
    CANCEL(2),
    /** The end of a call that succeeded. */
    REPLY(3),
    /** What a handler says before its reply. With the call number 0, an offer is kept for later. */
    NOTE(4),
    /** See {@link Failures}. With the call number 0 it refuses the whole connection. */
    FAILURE(5),
    PING(6),
    PONG(7),
    /** From the caller: a handler that waits after a note may go on. */
    CONSENT(8);

    final byte number;

    Type(int number) {
      this.number = (byte) number;
    }
  }

  /** Names the protocol and its version in a {@code HELLO}. */
  static final String PROTOCOL = "halvern-rpc/2";

  static final byte[] EMPTY = {};

  final Type type;
  final int call;
  final byte[] body;

  Message(Type type, int call, byte[] body) {
    this.type = type;
    this.call = call;
    this.body = body;
  }

  /** A {@code HELLO}, which further texts make an offer. */
  static Message hello(PeerSecurity.Claim claim, Group caller, NodeConfig callee, String... more) {
    ByteBuffer body = ByteBuffer.allocate(ServedConnection.MAX_HELLO_BYTES);
    List.of(
            PROTOCOL,
            callee.name(),
            claim.name(),
            claim.secret(),
            caller.cluster(),
            caller.name(),
            callee.group())
        .forEach(text -> putText(body, text));
    List.of(more).forEach(text -> putText(body, text));
    return new Message(Type.HELLO, 0, Arrays.copyOf(body.array(), body.position()));
  }

  static ByteBuffer putText(ByteBuffer target, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length > 255) {
      throw new IllegalArgumentException("a name or secret may have 255 bytes");
    }
    return target.put((byte) bytes.length).put(bytes);
  }

  static String getText(ByteBuffer source) {
    byte[] bytes = new byte[Byte.toUnsignedInt(source.get())];
    source.get(bytes);
    return new String(bytes, UTF_8);
  }
}
