package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.halvern.cli.Run;
import org.halvern.client.HalvernClient;
import org.halvern.formats.EventTimes;
import org.halvern.model.Event;

/** The sites a and b of an empty cluster, and the files that are loaded at them. */
final class Hospitals implements AutoCloseable {
  static final String POTASSIUM = "LOINC:2823-3";
  static final List<String> SITES = List.of("a", "b");

  private final Path folder;
  private final InProcessCluster cluster;
  private final List<String> names;
  private HalvernClient client;
  private int inputs;

  Hospitals(Path folder) throws IOException {
    this(folder, SITES);
  }

  Hospitals(Path folder, List<String> names) throws IOException {
    this.folder = folder;
    this.names = new ArrayList<>(names);
    cluster = new InProcessCluster(clusterFolder(), names);
    cluster.start();
    client = cluster.client();
  }

  void add(String site) throws IOException {
    cluster.addSite(site);
    names.add(site);
    client.close();
    client = cluster.client();
  }

  void retire(String site) throws IOException {
    cluster.retire(site);
    names.remove(site);
  }

  /** Of site a. */
  Path backUp() {
    Path backup = folder.resolve(inputs++ + ".zip");
    run("backup", "--site", "a", backup).succeeded();
    return backup;
  }

  /** An ordinary restore, which needs no further step. */
  void restore(Path backup) throws IOException {
    assertThat(cluster.restore("a", backup)).as("the site is recovering").isFalse();
  }

  /** One that has lost links or a share of a deal. */
  void restoreToRecover(Path backup) throws IOException {
    assertThat(cluster.restore("a", backup)).as("the site is recovering").isTrue();
  }

  void finishRecovery() {
    run("finish-recovery", "--site", "a").succeeded();
    run("status", "--wait", "30").succeeded();
  }

  List<String> names() {
    return List.copyOf(names);
  }

  InProcessCluster cluster() {
    return cluster;
  }

  Path clusterFolder() {
    return folder.resolve("cluster");
  }

  HalvernClient client() {
    return client;
  }

  Run run(Object... words) {
    return cluster.run(List.of(), words);
  }

  /** At site a. */
  Run load(Object... arguments) {
    return cluster.run(List.of("load", "--site", "a"), arguments);
  }

  /** Confirms a dealt load, once it has stopped at its source's corrections and at nothing else. */
  Run runPastCorrections(Object... words) {
    Run stopped = run(words).expect(2);
    assertThat(stopsOnlyAtCorrections(stopped)).as(stopped.err()).isTrue();
    return run(ObjectArrays.concat(words, "--yes")).succeeded();
  }

  static boolean stopsOnlyAtCorrections(Run deal) {
    return deal.exitCode() != 0
        && deal.err()
            .lines()
            .filter(line -> !line.matches("( |Nothing of|Site . lacks).*"))
            .allMatch(reason -> reason.contains("has corrections of this source"));
  }

  List<Event> events(String site) {
    return run("export", "--site", site).succeeded().events();
  }

  /** Those of all sites. */
  List<Event> events() {
    return names.stream().flatMap(site -> events(site).stream()).toList();
  }

  /** At site a. */
  Event only(String patient, String code) {
    return events("a").stream()
        .filter(event -> event.patient().equals(patient) && event.code().equals(code))
        .collect(MoreCollectors.onlyElement());
  }

  /** The patient and the value, or else the date, of each event with the code. */
  List<String> with(String code) {
    return events().stream()
        .filter(event -> event.code().equals(code))
        .map(
            event ->
                event.patient()
                    + " "
                    + (event.hasValue() ? event.value() : EventTimes.formatDate(event.localDate())))
        .sorted()
        .toList();
  }

  void write(String site, Event... events) {
    client.write(site, List.of(events));
  }

  static Event retraction(Event event) {
    return Event.retraction(event.id(), event.revision() + 1);
  }

  static Event corrected(Event event, long time, double value) {
    return new Event(
        event.id(), event.revision() + 1, false, event.patient(), event.code(), time, value, "");
  }

  static Event recoded(Event event, String code) {
    return new Event(
        event.id(),
        event.revision() + 1,
        false,
        event.patient(),
        code,
        event.time(),
        event.value(),
        event.unit(),
        event.details());
  }

  static long time(String text) {
    return EventTimes.parseDated(text, ZoneOffset.UTC).time();
  }

  Path file(String... lines) throws IOException {
    return Files.write(folder.resolve(inputs++ + ".csv"), List.of(lines));
  }

  /** A folder. The arguments are each file's name and then its text. */
  Path folder(String... namesAndTexts) throws IOException {
    Path data = Files.createDirectory(folder.resolve("input" + inputs++));
    for (int i = 0; i < namesAndTexts.length; i += 2) {
      Path file = data.resolve(namesAndTexts[i]);
      Files.createDirectories(file.getParent());
      Files.writeString(file, namesAndTexts[i + 1]);
    }
    return data;
  }

  /** An OMOP folder of potassium results. Each row is an id, a person and a value. */
  Path omop(List<String> rows) throws IOException {
    return folder(
        "concept.csv",
        "concept_id,vocabulary_id,concept_code\n3023103,LOINC,2823-3\n",
        "measurement.csv",
        "measurement_id,person_id,value_as_number,measurement_concept_id,measurement_date\n"
            + rows.stream()
                .map(row -> row + ",3023103,2024-01-01\n")
                .collect(Collectors.joining()));
  }

  Path omop(String... rows) throws IOException {
    return omop(List.of(rows));
  }

  @Override
  public void close() {
    try (cluster) {
      client.close();
    }
  }
}
