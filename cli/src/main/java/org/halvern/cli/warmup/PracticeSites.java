package org.halvern.cli.warmup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.halvern.match.site.SiteMatcher;
import org.halvern.match.site.SitePatients;
import org.halvern.match.wire.RecordCodec;
import org.halvern.match.wire.Request;
import org.halvern.match.wire.Slice;
import org.halvern.model.Details;
import org.halvern.model.Directory;
import org.halvern.model.DirectoryBuilder;
import org.halvern.model.End;
import org.halvern.model.Event;
import org.halvern.model.RangeLists;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.Times;
import org.halvern.node.summaries.SummaryCall;
import org.halvern.node.summaries.SummaryReply;
import org.halvern.node.work.Priority;
import org.halvern.node.work.Scheduler;
import org.halvern.storage.EventStore;
import org.halvern.storage.StoreOptions;
import org.halvern.storage.StoreView;

/** Two small stores that share their invented patients, and the queries that suit them. */
final class PracticeSites implements AutoCloseable {
  static final List<String> QUERIES =
      """
      DEFINE start = FIRST ("D:1" OR "D:2"); start, THEN WITHIN 90 DAYS "L:1" > 4, AND NOT "V:1" BEFORE IT
      "D:*" AND NOT "L:2"
      BY DAY; FIRST "D:1" AND AGE >= 18 AND "V:1" FROM 30 DAYS BEFORE TO 3 DAYS AFTER IT
      ("D:1" THEN BEYOND 20 DAYS "L:*") OR ((LAST "L:1") >= 2 < 8 "mg")
      "D:2" AND AT LEAST 2 "L:*" WITHIN 60 DAYS AFTER IT AND AT MOST 1 "V:1" EVER BEFORE IT
      ("*" EXCEPT "V:1") THEN FROM 0 DAYS TO 9 DAYS "D:*" THEN "L:2" ALL WITHIN 40 DAYS
      ("D:1" SINCE "1970-02-01") AND NOT "D:2" WITHIN 30 DAYS BEFORE IT THEN ("L:1" WITH "kind=a")
      "L:*" AND "V:1" IN THE SAME VISIT THEN WITHIN 30 DAYS END OF "V:1"
      ("D:*" AND NOT DURING "V:1") LASTING UNTIL 30 DAYS AFTER IT JOINED WITHIN 7 DAYS
      """
          .lines()
          .toList();

  private static final List<String> SITES = List.of("practice-a", "practice-b");
  private static final List<String> CODES = List.of("D:1", "D:2", "L:1", "L:2", "V:1");
  private static final int PATIENTS = 64;
  private static final int EVENTS_A_BATCH = 400;
  private static final SiteVersion VERSION = new SiteVersion(1, 2, 0, List.of(), PATIENTS);

  private record Site(EventStore store, SitePatients patients, SiteMatcher matcher) {}

  private final Path folder;
  private final Map<String, Site> sites = new HashMap<>();
  private final Scheduler scheduler = new Scheduler(2);

  /** Whatever is in the folder is deleted. */
  PracticeSites(Path folder) {
    this.folder = folder;
  }

  /**
   * @param onDisk whether half of the events are in segments, which only a replica will read
   */
  void fill(boolean onDisk) {
    Random random = new Random(1);
    for (String name : SITES) {
      var options = new StoreOptions(4 * EVENTS_A_BATCH, 4 * EVENTS_A_BATCH, 1 << 20, false);
      EventStore store = EventStore.create(folder.resolve(name), options);
      Site site = new Site(store, new SitePatients(), new SiteMatcher(name));
      sites.put(name, site);
      for (int patient = 0; patient < PATIENTS; patient++) {
        var _ = store.patients().number("p" + patient);
      }
      site.patients.catchUp(PATIENTS, store.patients()::utf8Of);
      var _ = store.apply(1, events("first", random));
      if (onDisk) {
        store.compact();
      }
      var _ = store.apply(2, events("second", random));
    }
  }

  private static List<Event> events(String batch, Random random) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < EVENTS_A_BATCH; i++) {
      boolean birth = i < PATIENTS / 2;
      long time = (random.nextInt(200) - (birth ? 10_000 : 0)) * Times.SECONDS_PER_DAY;
      Details details =
          Details.NONE
              .withEnd(new End(time + random.nextInt(9) * Times.SECONDS_PER_DAY, 0, false))
              .withVisit("v" + random.nextInt(3))
              .withTags(ImmutableSortedMap.of("kind", random.nextBoolean() ? "a" : "b"));
      events.add(
          new Event(
              batch + i,
              1,
              false,
              "p" + random.nextInt(PATIENTS),
              birth ? "PERSON:birth" : CODES.get(random.nextInt(CODES.size())),
              time,
              random.nextInt(10),
              "mg",
              birth || i % 3 == 0 ? Details.NONE : details));
    }
    return events;
  }

  Snapshot snapshot() {
    return new Snapshot(
        "practice", 1, ImmutableSortedMap.copyOf(Maps.toMap(SITES, _ -> VERSION)), 0);
  }

  Directory directory() {
    DirectoryBuilder everyone = new DirectoryBuilder();
    Map<String, RangeLists.View> views = new HashMap<>();
    sites.forEach(
        (name, site) -> {
          RangeLists own = new RangeLists();
          for (int patient = 0; patient < PATIENTS; patient++) {
            everyone.add(own, site.store.patients().utf8Of(patient));
          }
          views.put(name, own.view(PATIENTS));
        });
    return everyone.build(views, PATIENTS);
  }

  SummaryReply answer(SummaryCall call) {
    Slice reply = answer(call.getSite(), Slice.of(call.getRequest().toByteArray()));
    return SummaryReply.newBuilder().setReply(ByteString.copyFrom(reply.toArray())).build();
  }

  Slice answer(String name, Slice request) {
    Site site = requireNonNull(sites.get(name));
    Scheduler.Job job = scheduler.job(Priority.aged(0, 0), () -> false);
    try (StoreView view = site.store.view(VERSION.position(), List.of())) {
      return RecordCodec.encode(
          site.matcher.answer(
              RecordCodec.decode(request, Request.class), VERSION, view, site.patients, job::run));
    }
  }

  @Override
  public void close() throws IOException {
    scheduler.close();
    sites.values().forEach(site -> site.store.close());
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
