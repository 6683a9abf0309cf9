package org.halvern.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSortedMap;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.halvern.model.Details;

/**
 * An event's tags and row codes in one array. As strings, short ones take ten times their length.
 *
 * <pre>
 * texts = tagCount:u16 { key:word value:word } { rowCode:word }
 * word  = 0x8000+tableIndex:u16 | length:u16 utf8
 * </pre>
 */
public final class PackedTexts {
  /** Both the mark of a word in the table, and the most words that it has. */
  private static final int IN_TABLE = 1 << 15;

  private final List<String> table;
  private final byte[] bytes;

  private PackedTexts(List<String> table, byte[] bytes) {
    this.table = table;
    this.bytes = bytes;
  }

  public static Details without(Details details) {
    return details.withTags(ImmutableSortedMap.of()).withRowCodes(List.of());
  }

  public Details addedTo(Details details) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    ImmutableSortedMap.Builder<String, String> tags = ImmutableSortedMap.naturalOrder();
    for (int left = in.getChar(); left > 0; left--) {
      tags.put(readWord(in), readWord(in));
    }
    List<String> rowCodes = new ArrayList<>();
    while (in.hasRemaining()) {
      rowCodes.add(readWord(in));
    }
    return details.withTags(tags.buildOrThrow()).withRowCodes(rowCodes);
  }

  private String readWord(ByteBuffer in) {
    int head = in.getChar();
    if (head >= IN_TABLE) {
      return table.get(head - IN_TABLE);
    }
    int start = in.position();
    in.position(start + head);
    return new String(bytes, start, head, UTF_8);
  }

  /** Packs one batch, whose first words it keeps once. Other threads may unpack when it is done. */
  public static final class Packer {
    private final List<String> table = new ArrayList<>();
    private final Map<String, Integer> indexes = new HashMap<>();
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();

    public PackedTexts pack(Details details) {
      out.reset();
      writeShort(details.tags().size());
      details
          .tags()
          .forEach(
              (key, value) -> {
                writeWord(key);
                writeWord(value);
              });
      details.rowCodes().forEach(this::writeWord);
      return new PackedTexts(table, out.toByteArray());
    }

    private void writeWord(String word) {
      if (table.size() < IN_TABLE && indexes.putIfAbsent(word, table.size()) == null) {
        table.add(word);
      }
      Integer index = indexes.get(word);
      if (index != null) {
        writeShort(IN_TABLE + index);
      } else {
        byte[] utf8 = word.getBytes(UTF_8);
        writeShort(utf8.length);
        out.writeBytes(utf8);
      }
    }

    private void writeShort(int value) {
      out.write(value >> Byte.SIZE);
      out.write(value);
    }
  }
}
