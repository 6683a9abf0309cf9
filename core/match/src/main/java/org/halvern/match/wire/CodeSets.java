package org.halvern.match.wire;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import org.halvern.model.CodeSet;
import org.halvern.model.SortedTexts;

/**
 * A {@link CodeSet} as it travels.
 *
 * <pre>
 * set = hash, count, gapToNextId*, count, (bytesSharedWithTheLast, sizedRest)*
 * </pre>
 */
final class CodeSets {
  /** This keeps the heap that a set takes in proportion to its bytes, by which it is charged. */
  private static final int MOST_SHARED = 32;

  private CodeSets() {}

  static void write(CodeSet set, ByteSink out) {
    long[] ids = CodeSet.conceptIdsIn(set);
    out.writeSigned(set.hashCode());
    out.writeUnsigned(ids.length);
    for (int at = 0; at < ids.length; at++) {
      out.writeUnsigned(ids[at] - (at == 0 ? 0 : ids[at - 1]));
    }
    SortedTexts texts = set.texts();
    out.writeUnsigned(texts.size());
    byte[] last = {};
    for (int at = 0; at < texts.size(); at++) {
      byte[] text = texts.utf8(at);
      int shared = Math.clamp(Arrays.mismatch(last, text), 0, MOST_SHARED);
      out.writeUnsigned(shared);
      out.writeSized(Slice.of(Arrays.copyOfRange(text, shared, text.length)));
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
