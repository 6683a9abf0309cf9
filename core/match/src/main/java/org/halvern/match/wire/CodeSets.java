package org.halvern.match.wire;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.halvern.model.CodeSet;
import org.halvern.model.SortedTexts;

/**
 * A {@link CodeSet} as it travels.
 *
 * <pre>
 * set   = hash, count, gapToNextId*, count, sizedStem*, (size | texts)     a size if it has stems
 * texts = count, (bytesSharedWithTheLast, sizedRest)*
 * </pre>
 */
final class CodeSets {
  /** This keeps the heap that a set takes in proportion to its bytes, by which it is charged. */
  private static final int MOST_SHARED = 32;

  private CodeSets() {}

  static void write(CodeSet set, ByteSink out) {
    long[] ids = set.knownIds();
    out.writeSigned(set.hashCode());
    out.writeUnsigned(ids.length);
    for (int at = 0; at < ids.length; at++) {
      out.writeUnsigned(ids[at] - (at == 0 ? 0 : ids[at - 1]));
    }
    out.writeUnsigned(set.stems().size());
    if (set.isAbridged()) {
      set.stems().forEach(stem -> out.writeSized(Slice.of(stem.getBytes(UTF_8))));
      out.writeUnsigned(set.size());
      return;
    }
    SortedTexts texts = set.texts();
    out.writeUnsigned(texts.size());
    byte[] last = {};
    for (int at = 0; at < texts.size(); at++) {
      byte[] text = texts.utf8(at);
      int shared = Math.clamp(Arrays.mismatch(last, text), 0, MOST_SHARED);
      out.writeUnsigned(shared);
      out.writeSized(new Slice(text, shared, text.length));
      last = text;
    }
  }

  static CodeSet read(ByteSource in) {
    var set = new CodeSet.Builder();
    int hash = (int) in.readSigned();
    long id = 0;
    for (int left = in.readCount(); left > 0; left--) {
      id += in.readUnsigned();
      set.addConcept(id);
    }
    List<String> stems = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      stems.add(new String(in.readSized().toArray(), UTF_8));
    }
    if (!stems.isEmpty()) {
      return set.buildAbridged(hash, stems, in.readInt());
    }
    byte[] text = new byte[2 * MOST_SHARED];
    for (int left = in.readCount(); left > 0; left--) {
      int shared = in.readInt();
      checkArgument(shared <= MOST_SHARED, "a damaged set of codes");
      Slice rest = in.readSized();
      if (shared + rest.size() > text.length) {
        text = Arrays.copyOf(text, shared + rest.size());
      }
      System.arraycopy(rest.array(), rest.from(), text, shared, rest.size());
      set.addText(text, shared + rest.size());
    }
    return set.build(hash);
  }
}
