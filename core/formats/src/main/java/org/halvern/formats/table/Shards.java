package org.halvern.formats.table;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.model.Refusal;

/** Files that say how many of them there are, as in {@code 00001-of-00003}. */
final class Shards {
  private static final Pattern NUMBERED =
      Pattern.compile("(?<!\\d)(\\d{1,9})[-_ ]?of[-_ ]?(\\d{1,9})(?!\\d)");

  private record Series(Path pattern, int total) {}

  private Shards() {}

  /** Refuses a series that has a gap, since its rows would be missing with no sign. */
  static void requireAll(List<Path> files) {
    Map<Series, Set<Integer>> present = new LinkedHashMap<>();
    for (Path file : files) {
      Matcher name = NUMBERED.matcher(Table.lowerName(file));
      if (name.find()) {
        int number = Integer.parseInt(name.group(1));
        int total = Integer.parseInt(name.group(2));
        // What follows may differ from shard to shard, as a checksum does.
        Path pattern = file.resolveSibling(Table.lowerName(file).substring(0, name.start()) + "N");
        present.computeIfAbsent(new Series(pattern, total), _ -> new HashSet<>()).add(number);
      }
    }
    present.forEach(
        (series, numbers) -> {
          if (numbers.size() < series.total) {
            throw new Refusal(
                Refusal.Kind.BAD_INPUT,
                "only %d of the files %s-of-%d are there; add the others, or rename these to load them alone"
                    .formatted(numbers.size(), series.pattern, series.total));
          }
        });
  }
}
