package org.halvern.node.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.function.Function;

/** How one kind of message becomes bytes and back. Decoding bad bytes throws. */
public record Codec<T>(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
  /** For messages that are bytes already. */
  public static final Codec<byte[]> BYTES = new Codec<>(bytes -> bytes, bytes -> bytes);

  public static <T extends MessageLite> Codec<T> of(Parser<T> parser) {
    return new Codec<>(
        MessageLite::toByteArray,
        bytes -> {
          try {
            return parser.parseFrom(bytes);
          } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("malformed message", e);
          }
        });
  }
}
