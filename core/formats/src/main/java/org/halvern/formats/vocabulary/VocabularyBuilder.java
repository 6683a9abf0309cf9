package org.halvern.formats.vocabulary;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.CodedOutputStream;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.halvern.model.Refusal;
import org.jspecify.annotations.Nullable;

/** Collects codes and their descendants in any order, and writes a {@link VocabularyFile}. */
public final class VocabularyBuilder {
  private record Entry(String code, String name, int number, long conceptId, boolean valid) {}

  private final Map<String, String> codesOfLaterUsers = new TreeMap<>();
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Relation, Links> links =
      Maps.toMap(EnumSet.allOf(Relation.class), _ -> new Links());
  private @Nullable SynonymWords synonyms;

  /** Returns a number for {@link #link}. A code that is added twice has the links of both. */
  public int add(String code, String name) {
    return add(code, name, 0, true);
  }

  /** The same for a concept of OMOP, which may have been withdrawn. */
  public int add(String code, String name, long conceptId, boolean valid) {
    entries.add(new Entry(code, name, entries.size(), conceptId, valid));
    return entries.size() - 1;
  }

  /** Only the words that the code's name lacks are kept. */
  public void addSynonym(int number, String synonym) throws IOException {
    if (synonyms == null) {
      synonyms = new SynonymWords();
    }
    synonyms.add(number, synonym);
  }

  /** See {@link org.halvern.model.Vocabulary#laterUsers}. */
  public void addLaterUser(String code, String user) {
    codesOfLaterUsers.put(user, code);
  }

  public String code(int number) {
    return entries.get(number).code;
  }

  public void link(int ancestor, int descendant) {
    link(Relation.DESCENDANT, ancestor, descendant);
  }

  public void link(Relation relation, int from, int to) {
    requireNonNull(links.get(relation)).add(from, to);
  }

  /** Writes the file, and uses the builder up. */
  public void writeTo(OutputStream target) throws IOException {
    int[] places = new int[entries.size()];
    Entry[] byId = entries.stream().filter(entry -> entry.conceptId != 0).toArray(Entry[]::new);
    Arrays.parallelSort(byId, Comparator.comparingLong(Entry::conceptId));
    List<Entry> distinct = sortEntries(places);
    BitSet inHierarchy = new BitSet();
    for (Relation relation : Relation.values()) {
      BitSet named =
          requireNonNull(links.get(relation)).sort(places, relation == Relation.MAPPED_FROM);
      if (relation != Relation.MAPPED_FROM) {
        inHierarchy.or(named);
      }
    }
    CheckedOutputStream checked = new CheckedOutputStream(target, new CRC32C());
    DataOutputStream out = new DataOutputStream(new BufferedOutputStream(checked, 1 << 16));
    out.writeInt(VocabularyFile.MAGIC);
    out.writeInt(VocabularyFile.FORMAT_VERSION);
    out.writeInt(distinct.size());
    out.writeInt(links.values().stream().mapToInt(Links::size).sum());
    int[] offsets = writeRecords(distinct, inHierarchy, byPlace(byId, places), out);
    for (Entry entry : byId) {
      out.writeLong(entry.conceptId);
      out.writeInt(places[entry.number]);
    }
    for (int offset : offsets) {
      out.writeInt(offset);
    }
    out.flush();
    out.writeInt((int) checked.getChecksum().getValue());
    out.flush();
  }

  /** The entries that have an id, in the order of their codes. */
  private static List<Entry> byPlace(Entry[] byId, int[] places) {
    Entry[] sorted = byId.clone();
    Arrays.parallelSort(sorted, Comparator.comparingInt(entry -> places[entry.number]));
    return Arrays.asList(sorted);
  }

  /** Returns one entry for each code, in order, and fills in where each number ended up. */
  private List<Entry> sortEntries(int[] places) {
    Entry[] sorted = entries.toArray(Entry[]::new);
    entries.clear();
    Arrays.parallelSort(sorted, Comparator.comparing(Entry::code).thenComparing(Entry::name));
    List<Entry> distinct = new ArrayList<>(sorted.length);
    for (Entry entry : sorted) {
      if (distinct.isEmpty() || !distinct.getLast().code.equals(entry.code)) {
        distinct.add(entry);
      }
      places[entry.number] = distinct.size() - 1;
    }
    return distinct;
  }

  private int[] writeRecords(
      List<Entry> distinct, BitSet inHierarchy, List<Entry> withIds, OutputStream target)
      throws IOException {
    CodedOutputStream out = CodedOutputStream.newInstance(target);
    int[] offsets = new int[distinct.size() + 1];
    long room =
        VocabularyFile.MAX_BYTES
            - VocabularyFile.FRAME_BYTES
            - 4L * offsets.length
            - (long) VocabularyFile.ID_BYTES * withIds.size();
    for (Map.Entry<String, String> user : codesOfLaterUsers.entrySet()) {
      out.writeStringNoTag(user.getValue());
      out.writeStringNoTag(user.getKey());
    }
    offsets[0] = out.getTotalBytesWritten();
    if (offsets[0] > VocabularyFile.MAX_LATER_USERS_BYTES) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          "%s concepts have the code of another, which is too many; check the column concept_code"
              .formatted(codesOfLaterUsers.size()));
    }
    int nextId = 0;
    for (int place = 0; place < distinct.size(); place++) {
      Entry entry = distinct.get(place);
      int firstId = nextId;
      while (nextId < withIds.size() && withIds.get(nextId).code.equals(entry.code)) {
        nextId++;
      }
      String words = synonyms == null ? "" : synonyms.beyond(entry.name, entry.number);
      out.writeStringNoTag(entry.code);
      out.writeStringNoTag(entry.name);
      out.writeUInt32NoTag(
          (entry.valid ? 0 : CodeRecord.WITHDRAWN)
              | (inHierarchy.get(place) ? CodeRecord.IN_HIERARCHY : 0)
              | (words.isEmpty() ? 0 : CodeRecord.HAS_OTHER_WORDS)
              | (nextId > firstId ? CodeRecord.HAS_IDS : 0));
      if (nextId > firstId) {
        out.writeUInt32NoTag(nextId - firstId);
        for (Entry concept : withIds.subList(firstId, nextId)) {
          out.writeUInt64NoTag(concept.conceptId);
        }
      }
      if (!words.isEmpty()) {
        out.writeStringNoTag(words);
      }
      for (Links related : links.values()) {
        related.writeFrom(place, out);
      }
      offsets[place + 1] = out.getTotalBytesWritten();
      if (Integer.toUnsignedLong(offsets[place + 1]) > room) {
        throw VocabularyFile.tooLarge();
      }
    }
    out.flush();
    return offsets;
  }
}
