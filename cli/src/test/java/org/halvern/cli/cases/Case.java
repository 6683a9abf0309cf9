package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.halvern.cli.Run;

/** Commands and their right results, in the form that {@code src/test/cases/README.md} gives. */
record Case(Path file, List<Step> steps, Optional<String> knownBug) {
  private static final String KNOWN_BUG = "known bug: ";
  private static final Pattern WORD = Pattern.compile("'([^']*)'|\\S+");
  private static final Pattern RESULT =
      Pattern.compile("(exit|says|never says|members|columns|row): (.*)");

  record Step(String command, List<String> words, List<String> results) {
    List<String> stated(String kind) {
      return results.stream()
          .filter(line -> line.startsWith(kind + ": "))
          .map(line -> line.substring(kind.length() + 2))
          .toList();
    }
  }

  static Case read(Path file) throws IOException {
    Path inputs = file.resolveSibling(MoreFiles.getNameWithoutExtension(file));
    List<Step> steps = new ArrayList<>();
    Optional<String> knownBug = Optional.empty();
    for (String line : Files.readAllLines(file)) {
      if (line.startsWith("$ ")) {
        steps.add(new Step(line, words(line.substring(2), inputs), new ArrayList<>()));
      } else if (RESULT.matcher(line).matches()) {
        steps.getLast().results().add(line);
      } else if (line.startsWith(KNOWN_BUG)) {
        knownBug = Optional.of(line.substring(KNOWN_BUG.length()));
      } else if (!line.isBlank() && !line.startsWith("#")) {
        throw new IllegalArgumentException(file + " has an unknown line: " + line);
      }
    }
    assertThat(steps).as("a stated result").anyMatch(step -> !step.results().isEmpty());
    return new Case(file, steps, knownBug);
  }

  private static List<String> words(String command, Path inputs) {
    return WORD.matcher(command)
        .results()
        .map(word -> word.group(1) == null ? word.group() : word.group(1))
        .map(word -> word.matches("\\.\\.?/.*") ? inputs.resolve(word).normalize() + "" : word)
        .toList();
  }

  /** Those that its commands name; all three if one deals. */
  List<String> sites() {
    List<String> words = steps.stream().flatMap(step -> step.words().stream()).toList();
    List<String> sites = new ArrayList<>(words.contains("--deal") ? List.of("b", "c") : List.of());
    sites.add("a");
    for (int at = 1; at < words.size(); at++) {
      if (words.get(at - 1).equals("--site")) {
        sites.add(words.get(at));
      }
    }
    return sites.stream().distinct().sorted().toList();
  }

  void check(InProcessCluster cluster, Path scratch) throws IOException {
    for (Step step : steps) {
      List<String> words = new ArrayList<>(step.words());
      if (!step.stated("members").isEmpty()) {
        words.add("--members");
      }
      Path table = scratch.resolve("cohort.csv");
      boolean writesTable = words.getFirst().equals("cohort");
      if (writesTable) {
        words.addAll(List.of("--force", "--out", table.toString()));
      }
      Run run = cluster.run(words);
      check(step, run, writesTable && Files.exists(table) ? Files.readString(table) : run.out());
    }
  }

  private void check(Step step, Run run, String csv) {
    String printed = run.out() + run.err();
    String where = "%s%n%s%n%s".formatted(file.getFileName(), step.command(), printed);
    int exitCode = step.stated("exit").stream().mapToInt(Integer::parseInt).findAny().orElse(0);
    assertThat(run.exitCode()).as("%sexit code", where).isEqualTo(exitCode);
    step.stated("says").forEach(text -> assertThat(printed).as("%s", where).contains(text));
    step.stated("never says")
        .forEach(text -> assertThat(printed).as("%s", where).doesNotContain(text));
    for (String members : step.stated("members")) {
      assertThat(run.out()).as("%s", where).contains("Members:");
      assertThat(run.out().lines().dropWhile(line -> !line.equals("Members:")).skip(1))
          .as("%s", where)
          .containsExactlyInAnyOrderElementsOf(
              members.equals("nobody") ? List.of() : split(members, ','));
    }
    for (String columns : step.stated("columns")) {
      assertThat(
              CsvReader.builder().ofNamedCsvRecord(csv).stream()
                  .map(row -> split(columns, '|').stream().map(row::getField).toList()))
          .as("%s", where)
          .containsExactlyInAnyOrderElementsOf(
              step.stated("row").stream().map(row -> split(row, '|')).toList());
    }
  }

  private static List<String> split(String text, char separator) {
    return Splitter.on(separator).trimResults().splitToList(text);
  }
}
