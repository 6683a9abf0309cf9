package org.halvern.formats.kept;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A kept table from an id to a text, which explains many patients' rows. It is cut into parts by
 * hash, so that none need be large.
 */
public final class SharedRows implements Closeable {
  /** Takes an id and its text. */
  public interface Sink {
    void accept(String id, String text) throws IOException;
  }

  private static final int PARTS = 64;

  private final RowStore store;
  private final String name;
  private final Piles piles = new Piles();

  public SharedRows(RowStore store, String name) {
    this.store = store;
    this.name = name;
  }

  /** Keeps these beside the others. */
  public static void keep(
      RowStore store, String name, Map<String, String> rows, Consumer<String> changed)
      throws IOException {
    try (var shared = new SharedRows(store, name)) {
      for (var row : rows.entrySet()) {
        shared.put(row.getKey(), row.getValue());
      }
      shared.merge(changed);
    }
  }

  /** As they are now. */
  public static Map<String, String> now(RowStore store, String name) throws IOException {
    Map<String, String> rows = new HashMap<>();
    forEach(store, name, /* isBefore= */ false, rows::put);
    return rows;
  }

  /** As the last load left them. */
  public static Map<String, String> before(RowStore store, String name) throws IOException {
    Map<String, String> rows = new HashMap<>();
    forEach(store, name, /* isBefore= */ true, rows::put);
    return rows;
  }

  public static void forEach(RowStore store, String name, boolean isBefore, Sink sink)
      throws IOException {
    for (int part = 0; part < PARTS; part++) {
      String owner = ownerOf(name, part);
      for (KeptRow row : isBefore ? store.before(owner) : store.rowsOf(owner)) {
        read(row.body(), sink);
      }
    }
  }

  /** Forgets all. */
  public void clear() throws IOException {
    for (int part = 0; part < PARTS; part++) {
      store.keep(ownerOf(name, part), List.of());
    }
  }

  /**
   * Sets a row aside for {@link #merge}. The last of an id counts, and an empty text removes it.
   */
  public void put(String id, String text) throws IOException {
    piles.add(ownerOf(name, Math.floorMod(id.hashCode(), PARTS)), 0, 0, bodyOf(id, text));
  }

  /**
   * Keeps what was put, in place of the rows with those ids. Once only.
   *
   * @param changed takes each id whose text is new
   */
  public void merge(Consumer<String> changed) throws IOException {
    piles.drain(
        (owner, added) -> {
          Map<String, String> old = new HashMap<>();
          for (KeptRow row : store.rowsOf(owner)) {
            read(row.body(), old::put);
          }
          Map<String, String> rows = new TreeMap<>(old);
          for (Piles.Piled row : added) {
            read(row.bytes().readRawBytes(row.length()), rows::put);
          }
          rows.forEach(
              (id, text) -> {
                if (!text.equals(old.getOrDefault(id, ""))) {
                  changed.accept(id);
                }
              });
          rows.values().removeIf(String::isEmpty);
          if (!rows.equals(old)) {
            List<KeptRow> kept = new ArrayList<>(rows.size());
            for (var row : rows.entrySet()) {
              kept.add(new KeptRow(name, "", List.of(), bodyOf(row.getKey(), row.getValue())));
            }
            store.keep(owner, kept);
          }
        });
  }

  @Override
  public void close() throws IOException {
    piles.close();
  }

  private static String ownerOf(String name, int part) {
    return RowStore.shared(name + " " + part);
  }

  private static byte[] bodyOf(String id, String text) throws IOException {
    byte[] body =
        new byte
            [CodedOutputStream.computeStringSizeNoTag(id)
                + CodedOutputStream.computeStringSizeNoTag(text)];
    var out = CodedOutputStream.newInstance(body);
    out.writeStringNoTag(id);
    out.writeStringNoTag(text);
    return body;
  }

  private static void read(byte[] body, Sink sink) throws IOException {
    var in = CodedInputStream.newInstance(body);
    sink.accept(in.readString(), in.readString());
  }
}
