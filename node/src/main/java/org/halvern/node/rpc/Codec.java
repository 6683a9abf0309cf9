package org.halvern.node.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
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

  /**
   * For a message that is mostly one large bytes field, which is then not copied. Whoever keeps
   * such a field keeps the whole message in memory.
   */
  public static <T extends MessageLite> Codec<T> sharing(Parser<T> parser) {
    return new Codec<>(
        MessageLite::toByteArray,
        bytes -> parseSharing(parser, UnsafeByteOperations.unsafeWrap(bytes)));
  }

  /** Parses a message whose bytes fields are views of {@code bytes}. */
  public static <T> T parseSharing(Parser<T> parser, ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("malformed message", e);
    }
  }
}
