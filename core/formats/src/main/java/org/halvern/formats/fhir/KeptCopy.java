package org.halvern.formats.fhir;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.halvern.formats.source.ResourceVersion.NO_TIME;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.halvern.formats.dataset.CarriedDischarges;
import org.halvern.formats.kept.KeptRow;

/**
 * The newest copy of a resource, or its deletion, as the command keeps it. A row's body is a header
 * of fixed size, and then the {@link Trimmed} JSON.
 */
record KeptCopy(KeptRow row) {
  /** For {@link Past#deletedAt}. */
  static final long NEVER = -1;

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int DELETION = 1;
  private static final int SUBSETTED = 2;
  private static final int STUB = 4;
  private static final int LOAD_AT = 1;
  private static final int COPY_AT = LOAD_AT + Integer.BYTES;
  private static final int PAST_AT = COPY_AT + 3 * Long.BYTES;
  private static final int JSON_AT = PAST_AT + 2 * Long.BYTES;

  /**
   * What the copies before this one showed.
   *
   * @param number the highest {@code versionId} among them, or 0
   * @param deletedAt when the resource was last deleted; {@link #NEVER}, or 0 if nothing says when
   */
  record Past(long number, long deletedAt) {
    static final Past NONE = new Past(0, NEVER);
  }

  /**
   * @param load counts the source's loads
   */
  static KeptCopy of(Trimmed resource, Copy copy, int load) {
    int flags =
        (copy.isDeletion() ? DELETION : 0)
            | (copy.isSubsetted() ? SUBSETTED : 0)
            | (resource.isStub() ? STUB : 0);
    ByteBuffer body = ByteBuffer.allocate(JSON_AT + resource.json().length);
    body.put((byte) flags).putInt(load);
    body.putLong(copy.number()).putLong(copy.updated()).putLong(copy.exported());
    body.putLong(Past.NONE.number).putLong(Past.NONE.deletedAt).put(resource.json());
    return new KeptCopy(
        new KeptRow(resource.type(), resource.id(), resource.names(), body.array()));
  }

  /** Those among an owner's rows. */
  static List<KeptCopy> among(List<KeptRow> rows) {
    return rows.stream().filter(row -> !CarriedDischarges.isOwn(row)).map(KeptCopy::new).toList();
  }

  String type() {
    return row.table();
  }

  /** Empty for a resource with no id, which no later one replaces. */
  String key() {
    return row.key().isEmpty() ? "" : row.table() + "/" + row.key();
  }

  List<String> names() {
    return row.refers();
  }

  int load() {
    return header().getInt(LOAD_AT);
  }

  boolean isDeletion() {
    return has(DELETION);
  }

  /** Whether only its version is of use. */
  boolean isStub() {
    return has(STUB);
  }

  Copy copy() {
    ByteBuffer in = header().position(COPY_AT);
    return new Copy(in.getLong(), in.getLong(), in.getLong(), has(DELETION), has(SUBSETTED));
  }

  Past past() {
    ByteBuffer in = header().position(PAST_AT);
    return new Past(in.getLong(), in.getLong());
  }

  /** This copy, remembering the one whose place it takes. */
  KeptCopy after(KeptCopy earlier) {
    Copy last = earlier.copy();
    Past past = earlier.past();
    long number = Math.max(last.number(), past.number);
    // A deletion that nothing orders against any copy is simply undone by the next load.
    boolean counts = last.isDeletion() && (number > 0 || last.time() != NO_TIME);
    long deletedAt = counts ? Math.max(last.time(), past.deletedAt) : past.deletedAt;
    byte[] body = row.body().clone();
    ByteBuffer.wrap(body, PAST_AT, 2 * Long.BYTES).putLong(number).putLong(deletedAt);
    return new KeptCopy(new KeptRow(row.table(), row.key(), row.refers(), body));
  }

  /** This version with other content. Itself, if that is the same. */
  KeptCopy with(ObjectNode content) {
    if (content.equals(resource())) {
      return this;
    }
    byte[] body =
        Bytes.concat(Arrays.copyOf(row.body(), JSON_AT), content.toString().getBytes(UTF_8));
    return new KeptCopy(new KeptRow(row.table(), row.key(), new Ties(content).all(), body));
  }

  KeptCopy under(String id) {
    return new KeptCopy(new KeptRow(row.table(), id, row.refers(), row.body()));
  }

  ObjectNode resource() {
    try {
      return (ObjectNode) JSON.readTree(row.body(), JSON_AT, row.body().length - JSON_AT);
    } catch (IOException e) {
      throw new UncheckedIOException("a kept resource is damaged", new IOException());
    }
  }

  /** Whatever their versions are. */
  boolean saysTheSameAs(KeptCopy other) {
    byte[] one = row.body();
    byte[] two = other.row.body();
    return Arrays.equals(one, JSON_AT, one.length, two, JSON_AT, two.length)
        || content().equals(other.content());
  }

  ObjectNode content() {
    return resource().without(List.of("meta", Trimmed.EXPORTED));
  }

  private boolean has(int flag) {
    return (row.body()[0] & flag) != 0;
  }

  private ByteBuffer header() {
    return ByteBuffer.wrap(row.body());
  }
}
