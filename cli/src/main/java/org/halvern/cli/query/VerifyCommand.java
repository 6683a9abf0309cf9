package org.halvern.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.halvern.cli.common.ClusterOptions;
import org.halvern.cli.common.ExitCode;
import org.halvern.cli.common.HalvernCommand;
import org.halvern.cli.common.NetworkVocabulary;
import org.halvern.cli.common.ProgressDisplay;
import org.halvern.client.Answer;
import org.halvern.client.HalvernClient;
import org.halvern.client.QueryRequest;
import org.halvern.client.ReportResult;
import org.halvern.client.WithdrawalsClient;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.EventSink;
import org.halvern.formats.EventStreamReader;
import org.halvern.formats.atlas.AtlasDefinition;
import org.halvern.language.ParsedQuery;
import org.halvern.language.SavedTexts;
import org.halvern.model.Refusal;
import org.halvern.model.Vocabulary;
import org.halvern.model.Withdrawals;
import org.halvern.reference.Reference;
import org.halvern.reference.ReportSums;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = {
      "Checks the cluster's answer to a query against brute force.",
      "Exports every site at the answer's snapshot, so it needs every site's permission, and"
          + " compares the members. The events that the query reads pass through temporary files."
    })
public final class VerifyCommand extends HalvernCommand {
  private static final int MOST_DIFFERENCES_LISTED = 20;

  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final QueryText queryText = new QueryText();
  @Mixin private final SitesOption sites = new SitesOption();

  @Option(
      names = "--snapshot",
      paramLabel = "ID",
      description = "Checks on this earlier snapshot, not on the newest.")
  private @Nullable String snapshot;

  @Option(
      names = "--new-since",
      paramLabel = "ID",
      description = "Checks the members who were none on this snapshot, and how many left.")
  private @Nullable String newSince;

  private final LongAdder exportedEvents = new LongAdder();

  @Override
  public Integer call() throws IOException {
    QueryText.Asked asked = queryText.read();
    try (HalvernClient client = cluster.client()) {
      QueryRequest request = sites.applyTo(asked.request()).withMembers().atSnapshot(snapshot);
      Answer answer = client.query(newSince == null ? request : request.newSince(newSince));
      if (!(answer instanceof Answer.Complete complete)) {
        AnswerText.printCount(answer, out());
        return ExitCode.INCOMPLETE;
      }
      Set<String> earlier = newSince == null ? Set.of() : membersOn(newSince, client, asked);
      var reports = new ReportSums();
      Set<String> all = bruteForce(client, parse(client, asked, answer), answer, reports, earlier);
      Set<String> expected = Sets.difference(all, earlier);
      out().println("Snapshot:    " + answer.snapshotId());
      out().println("Cluster:     " + counted(complete.count(), "patient"));
      out()
          .printf(
              "Brute force: %s, from %s%n",
              counted(expected.size(), "patient"), counted(exportedEvents.sum(), "event"));
      List<String> differences = differences(complete.count(), complete.members(), expected);
      int left = Sets.difference(earlier, all).size();
      if (newSince != null && left != complete.left()) {
        differences.add(
            "The cluster says that %d left, and brute force %d.".formatted(complete.left(), left));
      }
      reports
          .differingFrom(sumsOf(complete.reports()))
          .forEach(
              name ->
                  differences.add(
                      "Brute force gives other numbers in the report " + printable(name)));
      String same =
          complete.reports().isEmpty()
              ? "The members are the same."
              : "The members and reports are the same.";
      out().println(differences.isEmpty() ? same : "THE ANSWERS DIFFER.");
      differences.forEach(out()::println);
      return differences.isEmpty() ? ExitCode.DONE : ExitCode.FAILED;
    } catch (Refusal refusal) {
      throw asked.explained(refusal);
    }
  }

  private Set<String> membersOn(String id, HalvernClient client, QueryText.Asked asked)
      throws IOException {
    // Any query describes the snapshot. It must reach no site that was not chosen.
    for (QueryRequest request :
        sites.oneByOne(QueryRequest.of("\"PERSON:death\"").atSnapshot(id))) {
      Answer described;
      try {
        described = client.query(request);
      } catch (Refusal refusal) {
        if (refusal.kind() != Refusal.Kind.BAD_INPUT) {
          throw refusal;
        }
        continue; // That site was added later.
      }
      return bruteForce(
          client, parse(client, asked, described), described, new ReportSums(), Set.of());
    }
    return Set.of();
  }

  private static ReportSums sumsOf(List<ReportResult> results) {
    var sums = new ReportSums();
    for (ReportResult result : results) {
      switch (result) {
        case ReportResult.Row row -> sums.addMembers(row.name(), row.count().orElseThrow());
        case ReportResult.TimeTo time -> {
          for (ReportResult.Day day : time.curve()) {
            sums.addFollowUps(time.name(), day.day(), true, day.events());
            sums.addFollowUps(time.name(), day.day(), false, day.censored());
          }
        }
      }
    }
    return sums;
  }

  /** A line for each way in which the cluster's count and members are not the expected cohort. */
  public static List<String> differences(long count, List<String> members, Set<String> expected) {
    Set<String> distinct = Set.copyOf(members);
    var lines = new ArrayList<String>();
    if (count != members.size() || distinct.size() != members.size()) {
      lines.add(
          "The cluster counts %d, and lists %d members of which %d are distinct."
              .formatted(count, members.size(), distinct.size()));
    }
    addIfAny("Only the cluster has", Sets.difference(distinct, expected), lines);
    addIfAny("Only brute force has", Sets.difference(expected, distinct), lines);
    return lines;
  }

  private static void addIfAny(String heading, Set<String> patients, List<String> lines) {
    if (!patients.isEmpty()) {
      String some =
          patients.stream()
              .sorted()
              .limit(MOST_DIFFERENCES_LISTED)
              .collect(Collectors.joining(", "));
      String more = patients.size() > MOST_DIFFERENCES_LISTED ? ", ..." : "";
      lines.add(
          heading + " " + counted(patients.size(), "patient") + ": " + printable(some) + more);
    }
  }

  /** The query, with UNDER expanded by the vocabulary of the answer's snapshot. */
  private static ParsedQuery parse(HalvernClient client, QueryText.Asked asked, Answer answer)
      throws IOException {
    int rules = answer.body().requiredAt("/snapshot/rules").asInt();
    long version = answer.body().requiredAt("/snapshot/vocabularyVersion").asLong();
    JsonNode atlas = asked.atlas();
    if (atlas != null) {
      Vocabulary vocabulary = NetworkVocabulary.fetch(client, version);
      return ParsedQuery.parse(new AtlasDefinition(atlas).query(vocabulary))
          .onSnapshot(rules, answer.snapshotDate())
          .expand(vocabulary);
    }
    SavedTexts saved = SavedTexts.usedBy(asked.text(), client.definitions(), _ -> {});
    ParsedQuery query =
        ParsedQuery.parse(asked.text(), saved).onSnapshot(rules, answer.snapshotDate());
    return version == 0 ? query : query.expand(NetworkVocabulary.fetch(client, version));
  }

  private Set<String> bruteForce(
      HalvernClient client,
      ParsedQuery query,
      Answer answer,
      ReportSums reports,
      Set<String> earlier)
      throws IOException {
    // An export still has the withdrawn patients who are not erased.
    Withdrawals withdrawn = new WithdrawalsClient(client).list();
    try (var bruteForce = new BruteForce(new Reference(query.query()), reports, earlier)) {
      try (var progress = ProgressDisplay.of(err(), "Reading events", ProgressDisplay.UNKNOWN)) {
        List.copyOf(answer.versions().keySet()).parallelStream()
            .filter(sites::includes)
            .forEach(
                site -> export(client, site, answer.snapshotId(), withdrawn, bruteForce, progress));
      }
      try (var progress = ProgressDisplay.of(err(), "Brute force", BruteForce.PILES)) {
        return bruteForce.members(progress);
      }
    }
  }

  private void export(
      HalvernClient client,
      String site,
      String snapshotId,
      Withdrawals withdrawn,
      EventSink sink,
      ProgressDisplay progress) {
    try (var export = client.export(site, snapshotId, HalvernClient.ExportFormat.BINARY);
        var events = new EventStreamReader(new BufferedInputStream(export.body(), 1 << 16))) {

      events.transferTo(
          event -> {
            if (!withdrawn.hides(event.patient())) {
              sink.write(DerivedTags.unmarked(event).heldBy(site));
            }
            exportedEvents.increment();
            progress.add(1);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(new IOException("the export of " + site + " failed: " + e, e));
    } catch (Refusal refusal) {
      // Not BAD_INPUT, as a stream that was cut off is no fault of the user's query.
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE, "the export of " + site + " failed: " + refusal.getMessage());
    }
  }
}
