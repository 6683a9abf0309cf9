package org.halvern.formats.table;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.model.Refusal;

/** Files that say how many of them there are, as in {@code 00001-of-00003}. */
public final class Shards {
  private static final Pattern NUMBERED =
      Pattern.compile("(?<!\\d)(\\d{1,9})[-_ ]?(?i:of)[-_ ]?(\\d{1,9})(?!\\d)(?<runOn>[a-z]*)");

  private static final String TIMESTAMP = "\\d([-_t:. ]?\\d){3,}";

  /** Random names seldom have so many letters right after what looks like a total. */
  private static final int SHORTEST_WORD = 3;

  /** The start of a name is without its timestamp here, since each shard may have its own. */
  private record Series(Path start, int total) {}

  private Shards() {}

  /** Refuses a series that has a gap, since its rows would be missing with no sign. */
  public static void requireAll(List<Path> files) {
    Map<Series, Multiset<Integer>> present = new LinkedHashMap<>();
    Set<Series> plain = new HashSet<>();
    for (Path file : Set.copyOf(files)) {
      String written = String.valueOf(file.getFileName());
      Matcher name = NUMBERED.matcher(written);
      if (name.find()) {
        String start =
            written.substring(0, name.start()).toLowerCase(Locale.ROOT).replaceAll(TIMESTAMP, "");
        var series = new Series(file.resolveSibling(start + "N"), Integer.parseInt(name.group(2)));
        present
            .computeIfAbsent(series, _ -> HashMultiset.create())
            .add(Integer.parseInt(name.group(1)));
        String runOn = name.group("runOn");
        if (runOn.isEmpty()
            || (runOn.length() >= SHORTEST_WORD
                && Integer.parseInt(name.group(1)) <= series.total)) {
          plain.add(series);
        }
      }
    }
    // Numbers inside a word may be a random name's, unless a second file has another.
    present
        .entrySet()
        .removeIf(
            each -> each.getValue().elementSet().size() == 1 && !plain.contains(each.getKey()));
    present.forEach(
        (series, numbers) -> {
          // Whole series, such as one a month, have each number equally often.
          int rounds = numbers.stream().mapToInt(numbers::count).max().orElseThrow();
          if (numbers.size() < (long) rounds * series.total) {
            throw new Refusal(
                Refusal.Kind.BAD_INPUT,
                "only %d of the files %s-of-%d are there; add the others, or rename these to load them alone"
                    .formatted(numbers.size(), series.start, series.total));
          }
        });
  }
}
