package org.halvern.replication;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.OutputStream;

/** A command to propose. A large one goes straight to its file, with no copy on the heap. */
public record CommandBytes(int size, Writer writer) {
  /** Writes the command's bytes. */
  @FunctionalInterface
  public interface Writer {
    void writeTo(OutputStream out) throws IOException;
  }

  public static CommandBytes of(byte[] bytes) {
    return new CommandBytes(bytes.length, out -> out.write(bytes));
  }

  public static CommandBytes of(MessageLite message) {
    return new CommandBytes(message.getSerializedSize(), message::writeTo);
  }
}
