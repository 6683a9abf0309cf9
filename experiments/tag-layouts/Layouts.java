import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.halvern.model.Details;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.segment.ConceptTags;
import org.halvern.storage.segment.RowBuffer;
import org.halvern.storage.segment.RowReader;
import org.halvern.storage.segment.Segment;
import org.halvern.storage.segment.SegmentWriter;
import org.halvern.storage.state.Content;

/** Takes a site's first rows as one segment, and stores their tags in each competing way. */
public class Layouts {
  private static final Set<String> OF_CONCEPT =
      Set.of("table", "column", "has_ids", "standard", "standard_id", "source", "source_id",
          "unit", "unit_id", "range_low", "range_high");

  record Row(String id, Content content) {}

  /** A form of a series under the new layouts. */
  record Concept(Map<String, String> tags, List<String> rowCodes, String source, boolean dateAlone, int dayShift, int endKind) {}

  private final List<Row> rows;
  private final int size;
  private final int[] seriesOf;
  private final IntArrayList firstRows = new IntArrayList();
  private final Set<String> keys = new TreeSet<>();

  public static void main(String[] args) throws IOException {
    int[] sizes = Arrays.stream(args).skip(1).mapToInt(Integer::parseInt).toArray();
    List<Row> all = read(Path.of(args[0]), Arrays.stream(sizes).max().orElseThrow());
    for (int size : sizes) {
      new Layouts(all.subList(0, Math.min(size, all.size()))).run();
    }
  }

  private static List<Row> read(Path folder, int wanted) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : Sections.filesIn(folder)) {
      segments.add(Sections.open(file));
    }
    segments.sort(Comparator.comparingInt(segment -> segment.firstPatient));
    var texts = Interners.<String>newStrongInterner();
    var tagSets = Interners.<ImmutableSortedMap<String, String>>newStrongInterner();
    List<Row> rows = new ArrayList<>();
    for (Segment segment : segments) {
      RowReader reader = RowReader.forManyRows(segment);
      for (int row = 0, end = rows.size() < wanted ? segment.rows : 0; row < end; row++) {
        Content content = reader.content(row);
        var tags = ImmutableSortedMap.<String, String>naturalOrder();
        content.details().tags().forEach((key, value) -> tags.put(texts.intern(key), texts.intern(value)));
        Details details = content.details().withTags(tagSets.intern(tags.build()));
        rows.add(new Row(segment.id(row), with(content, details)));
      }
      segment.release();
    }
    rows.sort(Comparator.comparingInt(row -> row.content.patient()));
    return rows;
  }

  private static Content with(Content of, Details details) {
    return new Content(of.patient(), of.code(), of.unit(), of.time(), of.value(), details);
  }

  Layouts(List<Row> some) {
    rows = new ArrayList<>(some);
    rows.sort(
        Comparator.comparing(
            Row::content,
            Comparator.comparing(Content::code).thenComparing(Content::unit)
                .thenComparingInt(Content::patient).thenComparingLong(Content::time)));
    size = rows.size();
    seriesOf = new int[size];
    for (int row = 0; row < size; row++) {
      Content now = rows.get(row).content;
      Content last = row == 0 ? null : rows.get(row - 1).content;
      if (last == null || !last.code().equals(now.code()) || !last.unit().equals(now.unit())) {
        firstRows.add(row);
      }
      seriesOf[row] = firstRows.size() - 1;
      keys.addAll(tags(row).keySet());
    }
    firstRows.add(size);
  }

  private Map<String, String> tags(int row) {
    return rows.get(row).content.details().tags();
  }

  private Map<String, String> tags(int row, Set<String> wanted) {
    return Map.copyOf(Maps.filterKeys(tags(row), wanted::contains));
  }

  private void print(String name, double bytes) {
    System.out.printf("  %-70s %6.2f%n", name, bytes / size);
  }

  void run() throws IOException {
    System.out.printf("%n=== %d rows, %d series%n", size, firstRows.size() - 1);
    write("no tags", details -> details.withTags(ImmutableSortedMap.of()).withRowCodes(List.of()));
    write("concept's tags only", details -> details.withTags(ImmutableSortedMap.copyOf(Maps.filterKeys(details.tags(), OF_CONCEPT::contains))));
    Segment today = write("as today", UnaryOperator.identity());

    System.out.println("Bytes a row, for tags and row codes:");
    Map<Concept, Concept> distinct = new HashMap<>();
    Concept[] concepts = new Concept[size];
    for (int row = 0; row < size; row++) {
      Details of = rows.get(row).content.details();
      var concept = new Concept(tags(row, OF_CONCEPT), of.rowCodes(), of.source(), of.dateAlone(), of.dayShift(), of.end() == null ? 0 : of.end().dateAlone() ? 1 : 2);
      concepts[row] = distinct.computeIfAbsent(concept, _ -> concept);
    }
    var forms = new Forms(concepts);
    Set<String> own = new TreeSet<>(keys);
    own.removeAll(OF_CONCEPT);
    everyKeyAColumn();
    Map<Map<String, String>, Integer> rowVariants = new HashMap<>();
    Columns.Packed joint = Columns.numbered(size, row -> tags(row, own), rowVariants);
    print("row's tags: one number, of %d variants".formatted(rowVariants.size()), joint.bytes() + rowVariants.keySet().stream().mapToLong(each -> 2 + 3L * each.size() / 2).sum());
    Map<String, Set<String>> groups = new TreeMap<>();
    own.forEach(key -> groups.computeIfAbsent(key.replaceFirst("_id$", ""), _ -> new TreeSet<>()).add(key));
    long grouped = 0;
    double floor = 0;
    Map<String, Columns.Packed> columns = new HashMap<>();
    Map<String, Map<Map<String, String>, Integer>> dictionaries = new HashMap<>();
    for (var group : groups.entrySet()) {
      Map<Map<String, String>, Integer> numbers = new HashMap<>();
      Columns.Packed column = Columns.numbered(size, row -> tags(row, group.getValue()), numbers);
      columns.put(group.getKey(), column);
      dictionaries.put(group.getKey(), numbers);
      double bits = Columns.entropy(size, row -> tags(row).get("table"), row -> column.column().get(row));
      double byVisit = Columns.entropy(size, row -> visitOf(row), row -> column.column().get(row));
      print("    %s: %d values; entropy %.2f, in a visit %.2f".formatted(group.getValue(), numbers.size(), bits / 8 / size, byVisit / 8 / size), column.bytes());
      grouped += column.bytes();
      floor += bits / 8;
    }
    print("row's tags: a column for each of %d groups".formatted(groups.size()), grouped);
    print("  of which the blocks' directories", groups.size() * 12.0 * size / 64);
    byKind(groups.values());
    print("floor: row's tags, given the table", floor);
    print("floor: which form of its series", Columns.entropy(size, row -> seriesOf[row], row -> concepts[row]) / 8);
    print("floor: which series, for a row in order of time", Columns.entropy(size, _ -> 0, row -> seriesOf[row]) / 8);

    System.out.println("Time, on one core:");
    forms.timeSets(today);
    String specialty = tags(size / 2).getOrDefault("specialty", tags(size / 3).get("specialty"));
    timeRowTag(today, specialty, columns.get("specialty").column(), dictionaries.get("specialty"));
    long[] passing = new long[rowVariants.size() / 64 + 1];
    rowVariants.forEach((tags, number) -> passing[number >>> 6] |= specialty.equals(tags.get("specialty")) ? 1L << number : 0);
    Clock.time("one specialty: one number, against a bitset", size, () -> countIn(joint.column(), passing));
    today.release();
  }

  private static long countIn(PackedColumn column, long[] bits) {
    int[] block = new int[64];
    long found = 0;
    for (int from = 0; from < column.size(); from += 64) {
      int read = column.read(from / 64, column.size() - from >= 64 ? -1L : (1L << column.size()) - 1, block, 0);
      for (int i = 0; i < read; i++) {
        found += bits[block[i] >>> 6] >>> block[i] & 1;
      }
    }
    return found;
  }

  private Object visitOf(int row) {
    Content content = rows.get(row).content;
    return content.details().visit().isEmpty() ? "" + tags(row).get("table") : content.patient() + "/" + content.details().visit();
  }

  private Segment write(String name, UnaryOperator<Details> change) throws IOException {
    Path folder = Files.createTempDirectory("layouts");
    List<Content> contents = new ArrayList<>();
    Map<Object, ImmutableSortedMap<String, String>> shared = new HashMap<>();
    for (Row row : rows) {
      Details details = change.apply(row.content.details());
      contents.add(with(row.content, details.withTags(shared.computeIfAbsent(details.tags(), _ -> details.tags()))));
    }
    long start = Clock.nanos();
    try (var buffer = new RowBuffer(size)) {
      for (int row = 0; row < size; row++) {
        Content content = contents.get(row);
        buffer.add(rows.get(row).id.getBytes(StandardCharsets.UTF_8), 1, 0, new LongArrayList(0), content.patient(), content);
      }
      long heap = buffer.dictionaryBytes();
      FileRef ref = SegmentWriter.write(buffer, 0, folder);
      long written = Clock.nanos();
      Segment segment = Segment.openFresh(folder, ref, true);
      System.out.printf("The product's writer, %s: %d ns a row to write, %d to open; %d MB of heap%n  %s%n", name, (written - start) / size, (Clock.nanos() - written) / size, heap >> 20, new Sections().add(folder.resolve(ref.name()), segment));
      if (!name.equals("as today")) {
        segment.release();
      }
      return segment;
    }
  }

  /** No forms: each key, and the row's codes, is a column of sorted word numbers over all rows. */
  private void everyKeyAColumn() {
    long bytes = 0;
    for (String key : com.google.common.collect.Iterables.concat(keys, List.of(""))) {
      java.util.function.IntFunction<String> word = row -> key.isEmpty() ? String.valueOf(rows.get(row).content.details().rowCodes()) : tags(row).getOrDefault(key, "");
      Map<String, Integer> numbers = new HashMap<>();
      bytes += Columns.numbered(size, word, numbers).bytes();
      bytes += key.isEmpty() ? 5L * numbers.size() : new Columns.Words(numbers.keySet()).asStems;
    }
    print("all tags: a column for each of %d keys, with stems".formatted(keys.size()), bytes);
  }

  /**
   * Each series has one number for each row. It holds, side by side, the groups that vary among the
   * rows of its table, each as its place among that table's values.
   */
  private void byKind(java.util.Collection<Set<String>> groups) {
    Map<Object, Integer> rowsOfTable = new HashMap<>();
    IntStream.range(0, size).forEach(row -> rowsOfTable.merge("" + tags(row).get("table"), 1, Integer::sum));
    double bits = 0;
    for (Set<String> group : groups) {
      Map<Object, Set<Object>> values = new HashMap<>();
      IntStream.range(0, size).forEach(row -> values.computeIfAbsent("" + tags(row).get("table"), _ -> new HashSet<>()).add(tags(row, group)));
      for (var table : values.entrySet()) {
        bits += (double) rowsOfTable.get(table.getKey()) * (32 - Integer.numberOfLeadingZeros(table.getValue().size() - 1));
      }
    }
    print("row's tags: fixed fields for each table, and a start for each series", bits / 8 + 2.0 * firstRows.size());
  }

  private void timeRowTag(Segment today, String value, PackedColumn column, Map<Map<String, String>, Integer> numbers) {
    var words = new IntArrayList();
    int[] word = {-1};
    for (int series = 0; word[0] < 0; series++) {
      for (int form = 0; form < today.details.formCount(series) && word[0] < 0; form++) {
        if (value.equals(today.details.variant(series, form).tags().get("specialty"))) {
          today.details.tagWords(series, form, words);
          word[0] = Arrays.stream(words.toArray()).filter(each -> today.details.isTagOf(each, Set.of("specialty"))).findAny().orElseThrow();
        }
      }
    }
    Clock.time("one specialty: today's forms, at best", size, () -> {
      long found = 0;
      for (int series = 0; series < today.series.size(); series++) {
        var passes = new BitSet();
        for (int form = 0; form < today.details.formCount(series); form++) {
          today.details.tagWords(series, form, words);
          passes.set(form, words.contains(word[0]));
        }
        for (int row = today.series.firstRow(series), end = today.series.firstRow(series + 1); row < end; row++) {
          found += passes.get(today.details.formOf(row)) ? 1 : 0;
        }
      }
      return found;
    });
    int wanted = numbers.entrySet().stream().filter(each -> value.equals(each.getKey().get("specialty"))).findAny().orElseThrow().getValue();
    Clock.time("one specialty: its column", size, () -> {
      long found = 0;
      for (int block = 0; block * 64 < size; block++) {
        long lanes = size - block * 64 >= 64 ? -1L : (1L << size) - 1;
        found += Long.bitCount(column.lanesBetween(block, lanes, wanted, wanted));
      }
      return found;
    });
  }

  /** The concept's tags, once for each form of each series, as columns of word numbers. */
  private final class Forms {
    final List<Concept> forms = new ArrayList<>();
    final IntArrayList seriesOfForm = new IntArrayList();
    final Map<String, Columns.Words> words = new HashMap<>();
    final Map<String, Columns.Packed> ofForm = new HashMap<>();

    Forms(Concept[] concepts) {
      int[] places = new int[size];
      var firstForms = new IntArrayList();
      for (int series = 0; series + 1 < firstRows.size(); series++) {
        Map<Concept, Integer> own = new LinkedHashMap<>();
        for (int row = firstRows.get(series); row < firstRows.get(series + 1); row++) {
          places[row] = own.computeIfAbsent(concepts[row], _ -> own.size());
        }
        firstForms.add(forms.size());
        forms.addAll(own.keySet());
        for (int i = 0; i < own.size(); i++) {
          seriesOfForm.add(series);
        }
      }
      long ofRows = Columns.pack(size, row -> places[row]).bytes() + Columns.pack(firstForms.size(), firstForms::get).bytes();
      print("concept: which of its series' forms, of %d".formatted(forms.size()), ofRows);
      Map<String, Integer> seriesOfCode = new HashMap<>();
      for (int series = 0; series + 1 < firstRows.size(); series++) {
        seriesOfCode.putIfAbsent(codeOf(series), series);
      }
      // A code that has a series in the segment is named by it. The others are words.
      Set<String> codes = new HashSet<>();
      long columns = 0, text = 0, stems = 0;
      for (String key : List.of("standard_id", "source_id", "range_low", "range_high")) {
        var sorted = new Columns.Words(new HashSet<>(forms.stream().map(form -> form.tags.getOrDefault(key, "")).toList()));
        words.put(key, sorted);
        ofForm.put(key, Columns.pack(forms.size(), form -> sorted.numbers.get(forms.get(form).tags.getOrDefault(key, ""))));
        columns += ofForm.get(key).bytes();
        text += sorted.asText;
        stems += sorted.asStems;
      }
      Map<Object, Integer> templates = new HashMap<>();
      int[] others = new int[forms.size()];
      columns += Columns.numbered(forms.size(), number -> {
        Concept form = forms.get(number);
        String own = codeOf(seriesOfForm.get(number));
        String other = java.util.stream.Stream.concat(form.rowCodes.stream(), java.util.stream.Stream.of(form.tags.get("source"), form.tags.get("standard")))
            .filter(code -> code != null && !code.equals(own)).findFirst().orElse(own);
        if (!seriesOfCode.containsKey(other)) {
          codes.add(other);
        }
        others[number] = seriesOfCode.computeIfAbsent(other, _ -> firstRows.size() + codes.size());
        UnaryOperator<String> role = code -> code.equals(own) ? "\0own" : code.equals(other) ? "\0other" : code;
        var rest = new TreeMap<>(Maps.filterKeys(form.tags, key -> !words.containsKey(key)));
        rest.replaceAll((_, value) -> role.apply(value));
        return List.of(rest, form.rowCodes.stream().map(role).toList(), form.source, form.dateAlone, form.dayShift, form.endKind);
      }, templates).bytes();
      columns += Columns.pack(forms.size(), form -> others[form]).bytes() + 24L * templates.size();
      var loose = new Columns.Words(codes);
      print("concept: the forms' six columns, with %d templates".formatted(templates.size()), columns);
      print("concept: their words, as text", text + loose.asText);
      print("concept: their words, as stems and numbers", stems + loose.asStems);
    }

    private String codeOf(int series) {
      return rows.get(firstRows.get(series)).content.code();
    }

    /** Sets of the segment's own ids and as many that it lacks, to the series that have them. */
    void timeSets(Segment today) {
      Columns.Words ids = words.get("standard_id");
      PackedColumn idOfForm = ofForm.get("standard_id").column();
      PackedColumn endings = ids.endings.column();
      int first = ids.numbers.get(ids.sorted.stream().filter(id -> id.startsWith("OMOP:") && Columns.Words.split(id).stem().equals("OMOP:")).findFirst().orElseThrow());
      int end = first + (int) ids.sorted.stream().filter(id -> Columns.Words.split(id).stem().equals("OMOP:")).count();
      int[] byWord = IntStream.range(0, forms.size()).boxed().sorted(Comparator.comparingLong(idOfForm::get)).mapToInt(form -> form).toArray();
      int[] starts = new int[ids.sorted.size() + 1];
      IntStream.range(0, forms.size()).forEach(form -> starts[(int) idOfForm.get(form) + 1]++);
      Arrays.parallelPrefix(starts, Integer::sum);
      Columns.Packed postings = Columns.pack(byWord.length, at -> byWord[at]);
      Columns.Packed firstPostings = Columns.pack(starts.length, word -> starts[word]);
      System.out.printf("  postings of standard_id take %.2f bytes a row%n", (double) (postings.bytes() + firstPostings.bytes()) / size);
      for (int count : List.of(73, 5000, 100_000)) {
        List<String> some = new ArrayList<>(ids.sorted.subList(first, end));
        var random = new Random(count);
        Collections.shuffle(some, random);
        Set<String> set = new HashSet<>(some.subList(0, Math.min(count, some.size()) / 2));
        while (set.size() < count) {
          set.add("OMOP:" + (50_000_000 + random.nextInt(50_000_000)));
        }
        int key = ConceptTags.numberOf("standard_id");
        int[] hashes = set.stream().mapToInt(id -> ConceptTags.hash(key, id)).sorted().toArray();
        int[] numbers = set.stream().mapToInt(id -> (int) Columns.Words.split(id).number()).sorted().toArray();
        Clock.time(count + " ids: today's index of hashes, to series", size, () -> today.details.tagIndex.mayHave(key, set, hashes).cardinality());
        java.util.function.Supplier<BitSet> wanted = () -> {
          var found = new BitSet();
          for (int next = 0, at = first; next < numbers.length && (at = endings.lowerBound(at, end, numbers[next])) < end; ) {
            found.set(at, endings.get(at) == numbers[next]);
            next = org.halvern.storage.codec.Sorted.gallop(numbers, next + 1, numbers.length, (int) endings.get(at));
          }
          return found;
        };
        Clock.time(count + " ids: sorted numbers and postings, to forms", size, () -> {
          var found = new BitSet();
          wanted.get().stream().forEach(word -> {
            for (long at = firstPostings.column().get(word), last = firstPostings.column().get(word + 1); at < last; at++) {
              found.set((int) postings.column().get((int) at));
            }
          });
          return found.cardinality();
        });
        Clock.time(count + " ids: sorted numbers and a scan of forms", size, () -> countIn(idOfForm, Arrays.copyOf(wanted.get().toLongArray(), ids.sorted.size() / 64 + 1)));
      }
    }
  }
}
