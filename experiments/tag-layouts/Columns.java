import java.lang.foreign.Arena;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.regex.Pattern;
import org.halvern.storage.codec.PackedColumn;
import org.halvern.storage.codec.PackedColumnWriter;
import org.halvern.storage.codec.Region;

/** The pieces that the layouts are made of, on the product's packed columns. */
class Columns {
  record Packed(PackedColumn column, long bytes) {}

  static Packed pack(int size, IntToLongFunction number) {
    try (var writer = new PackedColumnWriter()) {
      for (int i = 0; i < size; i++) {
        writer.add(number.applyAsLong(i));
      }
      Region region = writer.copyTo(Arena.ofAuto());
      return new Packed(new PackedColumn(region), region.size());
    }
  }

  /** Each row's value as its number in a dictionary, in order of first use. */
  static <T> Packed numbered(int size, IntFunction<T> value, Map<T, Integer> numbers) {
    return pack(size, row -> numbers.computeIfAbsent(value.apply(row), _ -> numbers.size()));
  }

  /** The bits that a perfect code of the values needs, given the context, with no dictionary. */
  static double entropy(int size, IntFunction<Object> context, IntFunction<Object> value) {
    Map<Object, Map<Object, Integer>> counts = new HashMap<>();
    for (int row = 0; row < size; row++) {
      counts.computeIfAbsent(context.apply(row), _ -> new HashMap<>(2)).merge(value.apply(row), 1, Integer::sum);
    }
    double nats = 0;
    for (Map<Object, Integer> given : counts.values()) {
      double all = given.values().stream().mapToInt(n -> n).sum();
      nats += given.values().stream().mapToDouble(n -> n * Math.log(all / n)).sum();
    }
    return nats / Math.log(2);
  }

  /** Sorted words, each as a shared stem and the number that ends it, or else as text. */
  static final class Words {
    private static final Pattern NUMBERED = Pattern.compile("(.*?)([1-9][0-9]{0,16})");

    record Split(String stem, long number) {}

    final Map<String, Integer> numbers = new HashMap<>();
    final List<String> sorted;
    final Packed endings;
    final long asText;
    final long asStems;

    static Split split(String word) {
      var match = NUMBERED.matcher(word);
      return match.matches()
          ? new Split(match.group(1), Long.parseLong(match.group(2)))
          : new Split(word, -1);
    }

    Words(java.util.Collection<String> distinct) {
      var order = new TreeMap<Split, String>(Comparator.comparing(Split::stem).thenComparingLong(Split::number));
      distinct.forEach(word -> order.put(split(word), word));
      sorted = List.copyOf(order.values());
      sorted.forEach(word -> numbers.put(word, numbers.size()));
      List<Split> splits = List.copyOf(order.keySet());
      endings = pack(splits.size(), i -> splits.get(i).number());
      asText = sorted.stream().mapToLong(word -> word.length() + 4).sum();
      var stems = new TreeSet<>(splits.stream().map(Split::stem).toList());
      asStems = endings.bytes() + stems.stream().mapToLong(stem -> stem.length() + 8).sum();
    }
  }
}
