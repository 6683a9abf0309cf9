package org.halvern.formats.vocabulary;

import com.carrotsearch.hppc.LongArrayList;
import com.google.protobuf.CodedOutputStream;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Collects codes and their descendants in any order, and writes a {@link VocabularyFile}. */
public final class VocabularyBuilder {
  private record Entry(String code, String name, int number) {}

  private final List<Entry> entries = new ArrayList<>();

  /** Each an ancestor's number in the high half and a descendant's in the low. */
  private final LongArrayList links = new LongArrayList();

  /** Returns a number for {@link #link}. A code that is added twice has the descendants of both. */
  public int add(String code, String name) {
    entries.add(new Entry(code, name, entries.size()));
    return entries.size() - 1;
  }

  public String code(int number) {
    return entries.get(number).code;
  }

  public void link(int ancestor, int descendant) {
    links.add(pair(ancestor, descendant));
  }

  /** Writes the file, and uses the builder up. */
  public void writeTo(OutputStream target) throws IOException {
    int[] places = new int[entries.size()];
    List<Entry> distinct = sortEntries(places);
    sortLinks(places);

    CheckedOutputStream checked = new CheckedOutputStream(target, new CRC32C());
    DataOutputStream out = new DataOutputStream(new BufferedOutputStream(checked, 1 << 16));
    out.writeInt(VocabularyFile.MAGIC);
    out.writeInt(VocabularyFile.FORMAT_VERSION);
    out.writeInt(distinct.size());
    out.writeInt(links.size());
    int[] offsets = writeRecords(distinct, out);
    for (int offset : offsets) {
      out.writeInt(offset);
    }
    out.flush();
    out.writeInt((int) checked.getChecksum().getValue());
    out.flush();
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

  /** Renumbers and sorts the links, and drops repeats and those from a code to itself. */
  private void sortLinks(int[] places) {
    long[] all = links.buffer;
    for (int i = 0; i < links.size(); i++) {
      all[i] = pair(places[ancestor(all[i])], places[(int) all[i]]);
    }
    Arrays.parallelSort(all, 0, links.size());
    int kept = 0;
    for (int i = 0; i < links.size(); i++) {
      if (ancestor(all[i]) != (int) all[i] && (kept == 0 || all[kept - 1] != all[i])) {
        all[kept++] = all[i];
      }
    }
    links.elementsCount = kept;
  }

  private int[] writeRecords(List<Entry> distinct, OutputStream target) throws IOException {
    CodedOutputStream out = CodedOutputStream.newInstance(target);
    int[] offsets = new int[distinct.size() + 1];
    long room = VocabularyFile.MAX_BYTES - VocabularyFile.FRAME_BYTES - 4L * offsets.length;
    int link = 0;
    for (int place = 0; place < distinct.size(); place++) {
      int end = link;
      while (end < links.size() && ancestor(links.get(end)) == place) {
        end++;
      }
      out.writeStringNoTag(distinct.get(place).code);
      out.writeStringNoTag(distinct.get(place).name);
      out.writeUInt32NoTag(end - link);
      for (int previous = 0; link < end; link++) {
        out.writeUInt32NoTag((int) links.get(link) - previous);
        previous = (int) links.get(link);
      }
      offsets[place + 1] = out.getTotalBytesWritten();
      if (Integer.toUnsignedLong(offsets[place + 1]) > room) {
        throw VocabularyFile.tooLarge();
      }
    }
    out.flush();
    return offsets;
  }

  private static long pair(int ancestor, int descendant) {
    return ((long) ancestor << 32) | descendant;
  }

  private static int ancestor(long link) {
    return (int) (link >>> 32);
  }
}
