package org.halvern.site;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.node.NodeStatus;
import org.halvern.node.Problem;
import org.halvern.node.http.Json;
import org.halvern.replication.Replica;
import org.halvern.replication.ReplicaStatus;
import org.halvern.site.state.Contents;
import org.halvern.site.state.SiteNotes;
import org.halvern.site.state.SiteState;
import org.halvern.site.state.UnclearCorrections;
import org.halvern.site.write.Reporter;
import org.halvern.site.write.StoreMemory;
import org.halvern.storage.CorruptStoreException;
import org.halvern.storage.StoreStats;

/** What a site replica tells its operator, in its status and its metrics. */
record SiteStatus(
    Replica replica,
    SiteState state,
    Reporter reporter,
    StoreMemory memory,
    SiteProbe probe,
    UnclearCorrections unclear,
    List<Chore> chores) {
  private static final Duration OLD_PART = Duration.ofHours(1);
  private static final int NAMED_PARTS = 3;
  private static final int NAMED_CORRECTIONS = 100;

  NodeStatus get() {
    ReplicaStatus member = replica.status();
    List<Problem> problems = new ArrayList<>();
    if (member.state() == ReplicaStatus.State.SERVING) {
      probe.problem().ifPresent(problems::add);
    }
    // A report that fails where the probe does not would fail at any other leader too.
    if (member.leader() && problems.isEmpty()) {
      reporter
          .problem()
          .ifPresent(
              text ->
                  problems.add(
                      new Problem(Problem.Cause.OTHER, Problem.Effect.STOPS_WRITES, text)));
    }
    if (member.leader()) {
      read(contents -> oldParts(contents.notes()))
          .flatMap(problem -> problem)
          .ifPresent(problems::add);
      read(contents -> unclear.in(contents, Long.MAX_VALUE))
          .filter(corrections -> !corrections.isEmpty())
          .ifPresent(corrections -> problems.add(toSendAgain(corrections)));
    }
    read(_ -> memory.problem()).flatMap(problem -> problem).ifPresent(problems::add);
    if (Files.exists(state.ambiguousWrites())) {
      problems.add(ambiguous(state.ambiguousWrites()));
    }
    chores.forEach(chore -> chore.problem().ifPresent(problems::add));
    return member.toNodeStatus(problems, read(this::describe).orElse(Map.of()));
  }

  /** Parts never expire, so someone must complete or withdraw those that were given up on. */
  private static Optional<Problem> oldParts(SiteNotes notes) {
    long limitMillis = System.currentTimeMillis() - OLD_PART.toMillis();
    List<String> old =
        notes.oldestWaiting(NAMED_PARTS).stream()
            .filter(note -> note.getTimeMillis() < limitMillis)
            .map(
                note ->
                    Json.MAPPER.getNodeFactory().textNode(note.getOutcome().getCorrectionId())
                        + " of "
                        + note.getOutcome().getSitesList())
            .toList();
    return old.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                Problem.Cause.OTHER,
                "of %d waiting corrections, these have waited over an hour, or since an upgrade: %s. Send their other parts, or withdraw them"
                    .formatted(notes.waitingCount(), String.join(", ", old))));
  }

  private static Problem ambiguous(Path list) {
    return new Problem(
        Problem.Cause.OTHER,
        "some writes of release 0.6.0 or earlier now count as saved, though their senders may have"
            + " got 409. The position of each, and the id of a correction in it, are in "
            + list
            + ". Tell those senders, and then delete that file");
  }

  private static Problem toSendAgain(List<Event> corrections) {
    return new Problem(
        Problem.Cause.OTHER,
        ("corrections from release 0.2.0 have written_ tags that may hide what they changed, so"
                + " ATLAS definitions that read them are refused. Send each again with a higher"
                + " revision: without those tags, or with has_ids=no added if they still hold."
                + " Their ids (%d in all): %s")
            .formatted(
                corrections.size(),
                corrections.stream()
                    .limit(NAMED_CORRECTIONS)
                    .map(Event::id)
                    .collect(Collectors.joining(", "))));
  }

  void addGaugesTo(MeterRegistry metrics) {
    Gauge.builder("halvern.site.memory.used.ratio", () -> read(_ -> memory.fullness()).orElse(0.0))
        .register(metrics);
    gauge(metrics, "patients", contents -> contents.store().patients().size());
    gauge(metrics, "rows", contents -> contents.store().stats().rows());
    gauge(metrics, "segments", contents -> contents.store().stats().segments());
    gauge(metrics, "disk.bytes", contents -> contents.store().stats().diskBytes());
    gauge(metrics, "unsettled.parts", contents -> contents.notes().waitingCount());
  }

  private Map<String, Object> describe(Contents contents) {
    Map<String, Object> details = new LinkedHashMap<>();
    StoreStats store = contents.store().stats();
    details.put("patients", contents.store().patients().size());
    details.put("rows", store.rows());
    details.put("segments", store.segments());
    details.put("diskBytes", store.diskBytes());
    details.put("queryBytes", store.queryBytes());
    details.put("compacting", store.compacting());
    details.put("flushes", store.flushes());
    details.put("compactions", store.compactions());
    details.put("stagedLoads", contents.loads().size());
    details.put("unsettledParts", contents.notes().waitingCount());
    details.put("sourcesToLoadAgain", contents.earlierDataSets().sources());
    probe
        .latestEventTime()
        .ifPresent(
            time ->
                details.put(
                    "latestEventDate",
                    LocalDate.ofInstant(Instant.ofEpochSecond(time), ZoneOffset.UTC).toString()));
    return details;
  }

  private void gauge(MeterRegistry metrics, String name, ToLongFunction<Contents> value) {
    Gauge.builder("halvern.site." + name, () -> read(value::applyAsLong).orElse(0L))
        .register(metrics);
  }

  /** Empty while the contents are being replaced or are damaged, which the replica reports. */
  private <T> Optional<T> read(Function<Contents, T> reader) {
    try {
      return Optional.of(reader.apply(state.contents()));
    } catch (Refusal | CorruptStoreException | IllegalStateException _) {
      return Optional.empty();
    }
  }
}
