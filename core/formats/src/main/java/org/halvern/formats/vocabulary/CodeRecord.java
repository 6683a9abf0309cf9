package org.halvern.formats.vocabulary;

import static org.halvern.formats.vocabulary.VocabularyFile.check;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads one record of a {@link VocabularyFile} from front to back, and no further than asked. */
@SuppressWarnings("EnumOrdinal") // A record lists the relations in their order.
final class CodeRecord {
  static final int WITHDRAWN = 1;
  static final int IN_HIERARCHY = 2;
  static final int HAS_IDS = 4;
  static final int HAS_OTHER_WORDS = 8;

  final String code;
  final String name;
  final int flags;
  final String otherWords;
  final List<Long> conceptIds = new ArrayList<>(1);
  private final CodedInputStream in;
  private final int codes;
  private int nextRelation;

  /**
   * @param codes how many the file has
   */
  CodeRecord(CodedInputStream in, int version, int codes) throws IOException {
    this.in = in;
    this.codes = codes;
    code = in.readStringRequireUtf8();
    name = in.readString();
    flags = version == 1 ? 0 : in.readUInt32();
    for (int left = (flags & HAS_IDS) == 0 ? 0 : in.readUInt32(); left > 0; left--) {
      conceptIds.add(in.readUInt64());
    }
    otherWords = (flags & HAS_OTHER_WORDS) == 0 ? "" : in.readString();
    nextRelation = version == 1 ? Relation.DESCENDANT.ordinal() : 0;
  }

  /** Whether the concept table had it, and not only a table of links. */
  boolean isListed() {
    return !name.isEmpty() || !code.startsWith("OMOP:");
  }

  /** How many places the relation lists. Nothing more can be read afterwards. */
  int count(Relation relation) throws IOException {
    if (relation.ordinal() < nextRelation) {
      return 0;
    }
    for (; nextRelation < relation.ordinal(); nextRelation++) {
      for (int left = in.readUInt32(); left > 0; left--) {
        in.readUInt32();
      }
    }
    nextRelation++;
    int count = in.readUInt32();
    check(count >= 0 && count <= codes, "a code has too many links");
    return count;
  }

  /** Relations must be asked for in their order. */
  int[] places(Relation relation) throws IOException {
    int[] places = new int[count(relation)];
    int previous = 0;
    for (int i = 0; i < places.length; i++) {
      places[i] = previous + in.readUInt32();
      check(places[i] >= previous && places[i] < codes, "a link is out of range");
      previous = places[i];
    }
    return places;
  }
}
