package org.halvern.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.halvern.gateway.LetterCases.SUSPICIOUS;
import static org.halvern.gateway.LetterCases.hash;
import static org.halvern.gateway.LetterCases.hashInAnyCase;

import com.carrotsearch.hppc.LongHashSet;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import io.javalin.http.Context;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.halvern.ledger.Act;
import org.halvern.ledger.AuditTrail;
import org.halvern.ledger.Directories;
import org.halvern.ledger.Snapshots;
import org.halvern.model.Directory;
import org.halvern.model.ErrorCode;
import org.halvern.model.Ranges;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.model.Snapshot;
import org.halvern.model.Withdrawals;
import org.halvern.node.Deadline;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.halvern.node.http.HttpServer;
import org.halvern.node.http.Json;
import org.halvern.node.http.RequestBody;
import org.halvern.node.work.MemoryBudget;

/**
 * Tells a site, before a load, whether its patient ids look like another site's by accident. A site
 * may not read the directory, so it gets only a yes or no, and the question is audited.
 */
final class SharedIdsRoute {
  private static final int MAX_IDS = 1 << 20;
  private static final long MAX_BYTES = 32 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Its three hashes at most, in sets that double as they grow. */
  private static final int HEAP_PER_ID = 72;

  private static final int MAX_PLAIN_DIGITS = 12;
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private record Ids(
      LongHashSet asWritten,
      LongHashSet inAnyCase,
      LongHashSet plainNumbers,
      LongHashSet withLetters) {}

  private final Snapshots snapshots;
  private final Directories directories;
  private final Supplier<Withdrawals> withdrawals;
  private final AuditTrail audit;

  private final MemoryBudget memory;

  /** Each question reads every name. No client is waited for during a turn. */
  private final Semaphore turn = new Semaphore(1, true);

  SharedIdsRoute(
      Snapshots snapshots,
      Directories directories,
      Supplier<Withdrawals> withdrawals,
      AuditTrail audit,
      MemoryBudget memory) {
    this.memory = memory;
    this.snapshots = snapshots;
    this.directories = directories;
    this.withdrawals = withdrawals;
    this.audit = audit;
  }

  void addTo(HttpServer http) {
    http.post("/v1/sites/{site}/shared-ids?newIds&renamesAll", Permission.IDENTITY, this::answer);
  }

  private void answer(Context request, Principal who) throws IOException, InterruptedException {
    String site = request.pathParam("site");
    who.require(Permission.write(site));
    Optional<WithdrawnNamesakes> namesakes = namesakesAskedIn(request, site, who);
    Map<String, Object> verdicts = new LinkedHashMap<>();
    try (MemoryBudget.Account account = memory.openFor(who.name())) {
      Ids ids = read(request, account, id -> namesakes.ifPresent(found -> found.noteLoaded(id)));
      audit.record(Act.onNetwork(who.name(), Act.SHARED_IDS, site));
      if (!turn.tryAcquire(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        throw new Refusal(ErrorCode.OVERLOADED, "this gateway is comparing other ids; try again");
      }
      try {
        verdicts.putAll(compare(ids, site, namesakes));
      } finally {
        turn.release();
      }
    }
    namesakes.ifPresent(found -> verdicts.putAll(found.verdict()));
    Json.send(request, 200, verdicts);
  }

  private Optional<WithdrawnNamesakes> namesakesAskedIn(
      Context request, String site, Principal who) {
    String newIds = request.queryParam("newIds");
    if (newIds == null) {
      return Optional.empty();
    } else if (!newIds.equals("local") && !newIds.equals("network")) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, "newIds is either network or local");
    }
    return Optional.of(
        new WithdrawnNamesakes(
            withdrawals.get(),
            site,
            newIds.equals("local"),
            "true".equals(request.queryParam("renamesAll")),
            who.may(Permission.MEMBERS) && who.may(Permission.export(site))));
  }

  private static Ids read(Context request, MemoryBudget.Account account, Consumer<String> each)
      throws IOException {
    var ids = new Ids(new LongHashSet(), new LongHashSet(), new LongHashSet(), new LongHashSet());
    // The bytes count too, since one line may be the whole body.
    var body = RequestBody.open(request, MAX_BYTES, bytes -> account.charge(2L * bytes));
    var lines = new BufferedReader(new InputStreamReader(body, UTF_8));
    for (String id = lines.readLine(); id != null; id = lines.readLine()) {
      account.charge(ids.asWritten.add(hash(id)) ? HEAP_PER_ID : 0);
      ids.inAnyCase.add(hashInAnyCase(id));
      if (isPlainNumber(id)) {
        ids.plainNumbers.add(hash(id));
      } else if (id.codePoints().anyMatch(Character::isLetter)) {
        ids.withLetters.add(hash(id));
      }
      each.accept(id);
      if (ids.asWritten.size() > MAX_IDS) {
        throw new Refusal(Refusal.Kind.TOO_LARGE, "ask about at most " + MAX_IDS + " ids at once");
      }
    }
    return ids;
  }

  private Map<String, Boolean> compare(
      Ids ids, String site, Optional<WithdrawnNamesakes> namesakes) {
    Deadline deadline = Deadline.after(TIMEOUT);
    Snapshot snapshot = deadline.await(snapshots.newest(TIMEOUT), "the ledger does not answer");
    Directory directory =
        deadline.await(directories.covering(snapshot, TIMEOUT), "the ledger does not answer");
    // An unheard site may have any name in the directory, and any number that is new to this site.
    boolean mayKnowAnyone = snapshot.only(other -> !other.equals(site)).hasUnknownSites();
    int plainNumbers = 0;
    var same = new LongHashSet();
    var inOtherCase = new LongHashSet();
    for (int range = 0; range < Ranges.COUNT; range++) {
      BitSet elsewhere = knownAt(other -> !other.equals(site), range, directory);
      if (namesakes.isPresent() || mayKnowAnyone) {
        BitSet own = knownAt(site::equals, range, directory);
        for (int patient : own.stream().toArray()) {
          String name = new String(directory.name(range, patient), UTF_8);
          namesakes.ifPresent(found -> found.noteKnown(name));
          ids.plainNumbers.remove(hash(name));
          ids.withLetters.remove(hash(name));
        }
        if (mayKnowAnyone) {
          own.flip(0, directory.everyone().counts()[range]);
          elsewhere.or(own);
        }
      }
      for (int patient : elsewhere.stream().toArray()) {
        String name = new String(directory.name(range, patient), UTF_8);
        long anyCase = hashInAnyCase(name);
        if (ids.inAnyCase.contains(anyCase)) {
          boolean exact = ids.asWritten.contains(hash(name));
          (exact ? same : inOtherCase).add(anyCase);
          plainNumbers += exact && isPlainNumber(name) ? 1 : 0;
        }
      }
    }
    inOtherCase.removeAll(same);
    plainNumbers = Math.max(plainNumbers, mayKnowAnyone ? ids.plainNumbers.size() : 0);
    // A rebuilt ledger may lack the names of a site that has yet to report.
    boolean lacksNames =
        snapshot.only(other -> !other.equals(site)).sites().values().stream()
            .anyMatch(SiteVersion::isUnheard);
    return ImmutableMap.of(
        "cannotCompare", lacksNames && ids.withLetters.size() >= SUSPICIOUS,
        "plainNumbers", plainNumbers >= SUSPICIOUS,
        "otherLetterCase", inOtherCase.size() >= SUSPICIOUS);
  }

  private static BitSet knownAt(Predicate<String> sites, int range, Directory directory) {
    var known = new BitSet();
    directory
        .sites()
        .forEach(
            (site, patients) -> {
              int count = sites.test(site) ? patients.counts()[range] : 0;
              Arrays.stream(patients.lists()[range], 0, count).forEach(known::set);
            });
    return known;
  }

  private static boolean isPlainNumber(String id) {
    return id.length() <= MAX_PLAIN_DIGITS && DIGIT.matchesAllOf(id);
  }
}
