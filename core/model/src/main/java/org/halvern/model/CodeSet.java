package org.halvern.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.primitives.Bytes;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set of codes with no object for each, since a concept set may have hundreds of thousands. Those
 * of the form {@code OMOP:n} are sorted numbers, and the rest sorted texts. Immutable.
 *
 * <p>An <em>abridged</em> set has no texts, but only <em>stems</em> with which they all start. It
 * answers as the whole set would, or throws {@link WithheldCodes}.
 */
public final class CodeSet extends AbstractSet<String> {
  public static final String ID_STEM = "OMOP:";
  private static final int MOST_DIGITS = 18;
  private static final long ABOVE_IDS = 1_000_000_000_000_000_000L;
  public static final long NO_ID = -1;

  /** UTF-8 has no such byte. */
  private static final byte[] ABOVE_ALL = {(byte) 0xFF};

  /** Abridged to nothing, so that it can answer no question about a stored code. */
  public static final CodeSet UNKNOWN =
      new CodeSet(new long[0], new TextRun(0, 0), List.of(""), Integer.MAX_VALUE);

  private final long[] ids;
  private final TextRun texts;
  private final List<String> stems;
  private final int size;

  /** 0 until it is known. Threads may race to work it out. */
  private int hash;

  private CodeSet(long[] ids, TextRun texts) {
    this(ids, texts, List.of(), ids.length + texts.size());
  }

  private CodeSet(long[] ids, TextRun texts, List<String> stems, int size) {
    this.stems = stems;
    this.size = size;
    this.ids = ids;
    this.texts = texts;
  }

  /** Takes codes in any order, and is quickest if the texts are sorted. It builds one set. */
  public static final class Builder {
    private final LongArrayList ids = new LongArrayList();
    private final TextRun texts = new TextRun(4, 64);

    public void add(String code) {
      long id = idIn(code);
      if (id == NO_ID) {
        byte[] utf8 = code.getBytes(UTF_8);
        addText(utf8, utf8.length);
      } else {
        ids.add(id);
      }
    }

    /** For a code that is known to be no concept's id. */
    public void addText(byte[] utf8, int length) {
      texts.add(utf8, 0, length);
    }

    public void addConcept(long id) {
      if (id >= 0 && id < ABOVE_IDS) {
        ids.add(id);
      } else {
        add(ID_STEM + id);
      }
    }

    public CodeSet build() {
      long[] sorted = ids.toArray();
      Arrays.sort(sorted);
      int count = 0;
      for (long id : sorted) {
        if (count == 0 || sorted[count - 1] != id) {
          sorted[count++] = id;
        }
      }
      return new CodeSet(Arrays.copyOf(sorted, count), texts.sorted());
    }

    /** For a copy of a set with that {@link CodeSet#hashCode}, which takes a text for each code. */
    public CodeSet build(int hash) {
      CodeSet set = build();
      set.hash = hash;
      return set;
    }

    /** The same for an abridged copy, of which only the ids have been added. */
    public CodeSet buildAbridged(int hash, List<String> stems, int size) {
      var set = new CodeSet(build().ids, new TextRun(0, 0), List.copyOf(stems), size);
      set.hash = hash;
      return set;
    }
  }

  public static CodeSet of(Collection<String> codes) {
    if (codes instanceof CodeSet set) {
      return set;
    }
    var builder = new Builder();
    codes.forEach(builder::add);
    return builder.build();
  }

  /** The sorted n of each value {@code OMOP:n}. They must not be changed. */
  public static long[] conceptIdsIn(Set<String> values) {
    CodeSet set = of(values);
    if (set.stems.contains("")) {
      throw new WithheldCodes();
    }
    return set.ids;
  }

  /** The same, for a copy: none if it is {@link #UNKNOWN}. */
  public long[] knownIds() {
    return ids;
  }

  /** The codes that are no concept's id. */
  public SortedTexts texts() {
    if (isAbridged()) {
      throw new WithheldCodes();
    }
    return texts;
  }

  public boolean isAbridged() {
    return !stems.isEmpty();
  }

  public List<String> stems() {
    return stems;
  }

  /**
   * With its texts' code systems in their place, if it has at least so many more texts than those.
   */
  public CodeSet abridged(int fewestSaved) {
    List<String> systems = new ArrayList<>();
    for (int at = 0; at < texts.size() && texts.size() >= fewestSaved; ) {
      String code = new String(texts.utf8(at), UTF_8);
      systems.add(code.contains(":") ? code.substring(0, code.indexOf(':') + 1) : code);
      at = texts.firstFrom(at + 1, Bytes.concat(systems.getLast().getBytes(UTF_8), ABOVE_ALL));
    }
    if (systems.isEmpty() || texts.size() - systems.size() < fewestSaved) {
      return this;
    }
    var abridged = new CodeSet(ids, new TextRun(0, 0), List.copyOf(systems), size);
    abridged.hash = hashCode();
    return abridged;
  }

  public static CodeSet union(List<CodeSet> sets) {
    // The smallest first, so that a large one is copied once.
    var left = new PriorityQueue<>(Comparator.comparingInt(CodeSet::size));
    left.addAll(sets);
    while (left.size() > 1) {
      left.add(left.remove().merged(left.remove(), true));
    }
    return left.isEmpty() ? new Builder().build() : left.remove();
  }

  public CodeSet without(CodeSet other) {
    return merged(other, false);
  }

  /** It is one of the two if it can be, so that it is sent once. */
  private CodeSet merged(CodeSet other, boolean adds) {
    if (isAbridged() || other.isAbridged()) {
      throw new WithheldCodes();
    } else if (other.isEmpty()) {
      return this;
    } else if (adds && isEmpty()) {
      return other;
    }
    var all = new LongArrayList(ids.length + other.ids.length);
    for (int own = 0, its = 0; own < ids.length || its < other.ids.length; ) {
      long one = own < ids.length ? ids[own] : ABOVE_IDS;
      long another = its < other.ids.length ? other.ids[its] : ABOVE_IDS;
      if (adds || one < another) {
        all.add(Math.min(one, another));
      }
      own += one <= another ? 1 : 0;
      its += one >= another ? 1 : 0;
    }
    var merged = new CodeSet(all.toArray(), texts.merged(other.texts, adds));
    return merged.size() == size() ? this : adds && merged.size() == other.size() ? other : merged;
  }

  /** The n of {@code OMOP:n}, or {@link #NO_ID}. */
  public static long idIn(String code) {
    int digits = code.length() - ID_STEM.length();
    if (digits < 1
        || digits > MOST_DIGITS
        || !code.startsWith(ID_STEM)
        || (digits > 1 && code.charAt(ID_STEM.length()) == '0')) {
      return NO_ID;
    }
    long id = 0;
    for (int at = ID_STEM.length(); at < code.length(); at++) {
      int digit = code.charAt(at) - '0';
      if (digit < 0 || digit > 9) {
        return NO_ID;
      }
      id = 10 * id + digit;
    }
    return id;
  }

  @Override
  public boolean contains(@Nullable Object value) {
    if (!(value instanceof String code)) {
      return false;
    }
    for (String stem : stems) {
      if (code.startsWith(stem)) {
        throw new WithheldCodes();
      }
    }
    long id = idIn(code);
    if (id != NO_ID) {
      return Arrays.binarySearch(ids, id) >= 0;
    }
    byte[] utf8 = code.getBytes(UTF_8);
    int place = texts.firstFrom(0, utf8);
    return place < texts.size() && texts.compare(place, utf8) == 0;
  }

  /**
   * Whether the test passes for the place of some stored text that is one of these codes after the
   * qualifier. It takes time by the shorter of the two lists.
   */
  public boolean anyIn(SortedTexts stored, String qualifier, IntPredicate test) {
    byte[] start = qualifier.getBytes(UTF_8);
    int from = stored.firstFrom(0, start);
    int to =
        qualifier.isEmpty()
            ? stored.size()
            : stored.firstFrom(from, Bytes.concat(start, ABOVE_ALL));
    for (String stem : stems) {
      byte[] first = (qualifier + stem).getBytes(UTF_8);
      if (stored.firstFrom(from, first) < stored.firstFrom(from, Bytes.concat(first, ABOVE_ALL))) {
        throw new WithheldCodes();
      }
    }
    for (int own = 0, at = from; own < texts.size() && at < to; ) {
      byte[] code = qualifier.isEmpty() ? texts.utf8(own) : Bytes.concat(start, texts.utf8(own));
      for (at = stored.firstFrom(at, code); at < to && stored.compare(at, code) == 0; at++) {
        if (test.test(at)) {
          return true;
        }
      }
      if (at < to) {
        byte[] next = stored.utf8(at);
        own =
            texts.firstFrom(
                own + 1,
                qualifier.isEmpty() ? next : Arrays.copyOfRange(next, start.length, next.length));
      }
    }
    return from < to && ids.length > 0 && anyIdIn(stored, qualifier, from, test);
  }

  public void forEachIn(SortedTexts stored, String qualifier, IntConsumer places) {
    var _ =
        anyIn(
            stored,
            qualifier,
            place -> {
              places.accept(place);
              return false;
            });
  }

  private boolean anyIdIn(SortedTexts stored, String qualifier, int lowest, IntPredicate test) {
    byte[] start = (qualifier + ID_STEM).getBytes(UTF_8);
    int from = stored.firstFrom(lowest, start);
    int to = stored.firstFrom(from, Bytes.concat(start, ABOVE_ALL));
    if (to - from <= ids.length) {
      return IntStream.range(from, to)
          .anyMatch(
              at -> {
                long id = idIn(new String(stored.utf8(at), UTF_8).substring(qualifier.length()));
                return Arrays.binarySearch(ids, id) >= 0 && test.test(at);
              });
    }
    for (long id : ids) {
      byte[] code = (qualifier + ID_STEM + id).getBytes(UTF_8);
      for (int at = stored.firstFrom(from, code); at < to && stored.compare(at, code) == 0; at++) {
        if (test.test(at)) {
          return true;
        }
      }
    }
    return false;
  }

  public long heapBytes() {
    return (long) Long.BYTES * ids.length + texts.heapBytes();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Iterator<String> iterator() {
    return Stream.concat(
            IntStream.range(0, texts().size()).mapToObj(at -> new String(texts.utf8(at), UTF_8)),
            Arrays.stream(ids).mapToObj(id -> ID_STEM + id))
        .iterator();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CodeSet that
        ? this == that
            || (size == that.size
                && stems.equals(that.stems)
                && Arrays.equals(ids, that.ids)
                && texts.isSameAs(that.texts))
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    int sum = hash;
    if (sum == 0) {
      for (long id : ids) {
        sum += hashOfId(id);
      }
      for (int at = 0; at < texts.size(); at++) {
        sum += texts.hashOf(at);
      }
      hash = sum;
    }
    return sum;
  }

  /** That of its text. */
  private static int hashOfId(long id) {
    int sum = 0;
    int power = 1;
    long rest = id;
    do {
      sum += power * ('0' + (int) (rest % 10));
      power *= 31;
      rest /= 10;
    } while (rest > 0);
    return sum + power * ID_STEM.hashCode();
  }
}
