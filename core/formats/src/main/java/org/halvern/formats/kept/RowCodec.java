package org.halvern.formats.kept;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Rows as bytes. The JDK's codec needs no library to be unpacked, which some hosts forbid. */
final class RowCodec {
  private static final int BUFFER_BYTES = 1 << 13;

  private RowCodec() {}

  /** All rows of one owner. */
  static byte[] compress(List<KeptRow> rows) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var deflating = new DeflaterOutputStream(bytes, deflater, BUFFER_BYTES)) {
      var out = CodedOutputStream.newInstance(deflating, BUFFER_BYTES);
      String table = "";
      for (KeptRow row : rows) {
        boolean isNewTable = !row.table().equals(table);
        table = row.table();
        out.writeBoolNoTag(isNewTable);
        if (isNewTable) {
          out.writeStringNoTag(table);
        }
        write(row, out);
      }
      out.flush();
    }
    return bytes.toByteArray();
  }

  static List<KeptRow> expand(byte[] bytes) throws IOException {
    List<KeptRow> rows = new ArrayList<>();
    try (var inflating = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      var in = CodedInputStream.newInstance(inflating.readAllBytes());
      for (String table = ""; !in.isAtEnd(); ) {
        table = in.readBool() ? in.readString() : table;
        rows.add(read(table, in));
      }
    }
    return rows;
  }

  /** All but its table. */
  static void write(KeptRow row, CodedOutputStream out) throws IOException {
    out.writeStringNoTag(row.key());
    out.writeUInt32NoTag(row.refers().size());
    for (String name : row.refers()) {
      out.writeStringNoTag(name);
    }
    out.writeByteArrayNoTag(row.body());
  }

  static int sizeOf(KeptRow row) {
    int size =
        CodedOutputStream.computeStringSizeNoTag(row.key())
            + CodedOutputStream.computeUInt32SizeNoTag(row.refers().size())
            + CodedOutputStream.computeByteArraySizeNoTag(row.body());
    for (String name : row.refers()) {
      size += CodedOutputStream.computeStringSizeNoTag(name);
    }
    return size;
  }

  static KeptRow read(String table, CodedInputStream in) throws IOException {
    String key = in.readString();
    String[] refers = new String[in.readUInt32()];
    for (int i = 0; i < refers.length; i++) {
      refers[i] = in.readString();
    }
    return new KeptRow(table, key, List.of(refers), in.readByteArray());
  }
}
