package org.halvern.formats.omop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.halvern.formats.omop.OmopFolder.CONDITIONS;
import static org.halvern.formats.omop.OmopFolder.VISITS;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.halvern.formats.Notation;
import org.halvern.formats.dataset.Intake;
import org.halvern.model.Event;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StaysTest {
  @TempDir Path path;
  private OmopFolder folder;

  @BeforeEach
  void makeFolder() {
    folder = new OmopFolder(path);
  }

  @Test
  void wardsThatAreVisitsOfTheirOwnMakeOneStay() throws IOException {
    folder
        .with(
            "visit_occurrence",
            VISITS,
            "1,7,9201,2020-01-01,2020-01-01 08:00:00,2020-01-09,2020-01-09 10:00:00",
            "2,7,32037,2020-01-02,,2020-01-04,",
            "3,7,9201,2020-01-09,2020-01-09 10:00:00,2020-01-12,",
            "4,7,9201,2020-01-12,,2020-01-13,")
        .load();
    assertThat(folder.times("ADT:stay"))
        .containsExactly("2020-01-01T08:00:00..2020-01-12", "2020-01-12..2020-01-13");
    assertThat(folder.times("ADT:admission")).containsExactly("2020-01-01T08:00:00", "2020-01-12");
    assertThat(folder.times("ADT:discharge")).containsExactly("2020-01-12", "2020-01-13");
    assertThat(folder.times("ADT:icu_transfer")).containsExactly("2020-01-02..2020-01-04");
    assertThat(folder.all("OMOP:9201")).hasSize(3);
  }

  @Test
  void aStayWithNoEndIsOpenButHidesNoLaterOne() throws IOException {
    folder
        .with(
            "visit_occurrence",
            VISITS,
            "1,7,9201,2020-01-01,,,",
            "2,7,9201,2021-01-01,,9999-12-31,",
            "3,7,32037,2021-01-05,,2021-01-06,")
        .load();
    assertThat(folder.times("ADT:stay")).containsExactly("2020-01-01", "2021-01-01..open");
    assertThat(folder.all("ADT:discharge")).isEmpty();
  }

  @Test
  void aDischargeFollowsItsStayButNotTheNextAdmission() throws IOException {
    folder
        .with(
            "visit_occurrence",
            VISITS,
            "1,7,9201,2020-01-01,,2020-01-05,",
            "2,8,9201,2020-01-01,,2020-01-05,",
            "3,8,9201,2020-01-05,2020-01-05 09:00:00,2020-01-07,")
        .with(
            "condition_occurrence",
            CONDITIONS,
            "1,7,5,2020-01-05,2020-01-05 11:00:00,1",
            "2,8,5,2020-01-05,2020-01-05 11:00:00,2")
        .load();
    assertThat(folder.times("ADT:discharge"))
        .containsExactly("2020-01-05T09:00:00", "2020-01-05T11:00:01", "2020-01-07");
  }

  @Test
  void aReturnOnTheDayOfATimedDischargeIsNotBeforeIt() throws IOException {
    folder
        .with(
            "visit_occurrence",
            VISITS,
            "1,7,9201,2020-01-01,,2020-01-05,2020-01-05 10:00:00",
            "2,7,9201,2020-01-05,,2020-01-07,")
        .load();
    assertThat(folder.times("ADT:admission")).containsExactly("2020-01-01", "2020-01-05T10:00:00");
  }

  @Test
  void theSiteOutranksTheHierarchyWhichOutranksTheUsualKind() throws IOException {
    folder
        .with(
            "concept_ancestor",
            "ancestor_concept_id,descendant_concept_id",
            "9201,51",
            "9201,8883",
            "9201,52",
            "32037,53",
            "9201,53")
        .with(
            "visit_occurrence",
            VISITS,
            "1,a,51,2020-01-01,,2020-01-02,",
            "2,b,8883,2020-01-01,,2020-01-02,",
            "3,c,52,2020-01-01,,2020-01-02,",
            "4,d,53,2020-01-01,,2020-01-02,",
            "5,e,54,2020-01-01,,2020-01-02,",
            "6,f,55,2020-01-01,,2020-01-02,")
        .with("kinds", "code,kind", "52,Outpatient", "OMOP:54,inpatient", "OMOP:54,emergency")
        .load("Z", this::readKinds);
    assertThat(folder.all("ADT:admission"))
        .extracting(Event::patient)
        .containsExactlyInAnyOrder("a", "b", "d", "e");
    assertThat(folder.only("ADT:outpatient").patient()).isEqualTo("c");
    assertThat(folder.only("ADT:icu_transfer").patient()).isEqualTo("d");
    assertThat(folder.only("ADT:emergency").patient()).isEqualTo("e");
    assertThat(folder.intake.warnings())
        .singleElement()
        .asString()
        .contains("1 of 6 visits are unclassed", "OMOP:55 (1)", "--visits");

    folder.with("kinds", "code,kind", "52,ward");
    assertThatThrownBy(() -> folder.load("Z", this::readKinds))
        .hasMessageContaining("line 2, column 2: kind must be");
  }

  @Test
  void aSitesCodeMatchesHoweverItsAccentsAreSaved() throws IOException {
    folder.with("kinds", "code,kind", "Ho\u0302pital,inpatient").load("Z", this::readKinds);
    assertThat(folder.intake.visitMap().kindsOf(List.of("H\u00F4pital"))).hasSize(1);
  }

  @Test
  void dealingKeepsAVisitWhole() throws IOException {
    List<String> visits = new ArrayList<>(List.of(VISITS));
    List<String> rows = new ArrayList<>(List.of(CONDITIONS));
    for (int visit = 1; visit <= 50; visit++) {
      visits.add(visit + ",7,9202,2020-01-01,,,");
      rows.add(visit + ",7,5,2020-01-01,," + visit);
    }
    folder
        .with("visit_occurrence", visits.toArray(String[]::new))
        .with("condition_occurrence", rows.toArray(String[]::new))
        .load();
    var sitesByVisit =
        folder.events.stream()
            .collect(
                Collectors.groupingBy(
                    event -> event.details().visit(),
                    Collectors.mapping(folder.sites::get, Collectors.toSet())));
    assertThat(sitesByVisit.values()).hasSize(50).allMatch(sites -> sites.size() == 1);
    assertThat(folder.sites.values().stream().distinct()).hasSize(7);
  }

  private void readKinds(Intake intake) {
    try {
      intake.visitMap().read(path.resolve("kinds.csv"), Notation.DEFAULT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A row is its first and last day of January; "+" says "still a patient", and "i" intensive care.
   */
  @ParameterizedTest
  @CsvSource({
    "05-15+ 15-25, 05..25, 25",
    "05-15+ 15-15, 05..15, 15",
    "05-15+ 10-15 16-25, 05..25, 25",
    "05-15+ 10-15, 05..open, ''",
    "05-15+ 05-25, 05..25, 25",
    "05-15+ 05-15, 05..15, 15",
    "05- 05-25, 05..25, 25",
    "05-25 10-, 05..25, 25",
    "05-25 10-i, 05..25, 25",
    "05-10+ 11-20+ 21-25, 05..25, 25",
    "05-10+i 11-25i, 05..25, 25",
    "05-10+ 05-15 16-25, 05..15 16..25, 15 25",
    "05-10+ 12-25, 05..10 12..25, 25",
    "05-10+ 11-20+, 05..open, ''",
    "05-20+ 10-15, 05..open, ''",
    "05-10+ 10-15i, 05..open, ''",
    "05- 05-15i, 05..open, ''",
    "05-15 10-20+, 05..open, ''"
  })
  void anUnfinishedRowCountsUntilAnotherTellsOfTheWholeStaysEnd(
      String rows, String stays, String discharges) throws IOException {
    List<String> lines = new ArrayList<>(List.of(VISITS + ",discharged_to_concept_id"));
    for (String row : Splitter.on(' ').split(rows)) {
      String end = row.substring(3).replaceAll("\\D", "");
      lines.add(
          "%d,7,%d,2020-01-%s,,%s,,%d"
              .formatted(
                  lines.size(),
                  row.contains("i") ? 32037 : 9201,
                  row.substring(0, 2),
                  end.isEmpty() ? "" : "2020-01-" + end,
                  row.contains("+") ? 32220 : 0));
    }
    folder.with("visit_occurrence", lines.toArray(String[]::new)).load();

    assertThat(String.join(" ", folder.times("ADT:stay")).replace("2020-01-", "")).isEqualTo(stays);
    assertThat(String.join(" ", folder.times("ADT:discharge")).replace("2020-01-", ""))
        .isEqualTo(discharges);
    assertThat(folder.all("ADT:admission")).hasSameSizeAs(folder.all("ADT:stay"));
  }
}
