package org.halvern.formats.omop;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.halvern.formats.dataset.Codes;
import org.halvern.formats.dataset.Entry;
import org.halvern.formats.dataset.Fact;
import org.halvern.formats.dataset.Tags;
import org.halvern.formats.dataset.VisitKind;
import org.halvern.formats.dataset.VisitMap;
import org.halvern.formats.table.Mended;
import org.halvern.formats.table.Row;
import org.halvern.formats.table.When;
import org.halvern.model.Qualifiers;

/** The rows of {@code visit_occurrence} and {@code visit_detail}. */
record Visits(Concepts concepts, VisitKinds kinds, VisitMap siteKinds) {
  static final OmopTimes START = new OmopTimes("visit_start");
  static final OmopTimes DETAIL_START = new OmopTimes("visit_detail_start");
  static final RowCodes VISIT = new RowCodes("visit");
  static final RowCodes DETAIL = new RowCodes("visit_detail");

  private static final List<String> DESTINATIONS =
      List.of("discharged_to_concept_id", "discharge_to_concept_id");
  private static final OmopTimes END = new OmopTimes("visit_end");
  private static final OmopTimes DETAIL_END = new OmopTimes("visit_detail_end");

  static final List<String> OF_VISIT = Columns.of(END.columns(), DESTINATIONS);
  static final List<String> OF_DETAIL = Columns.of(DETAIL_END.columns(), DESTINATIONS);

  /** The type or destination of a visit whose end is only the day of the extract. */
  private static final long STILL_PATIENT = 32220;

  void visit(Row row, Entry entry) throws IOException {
    long concept = row.whole(VISIT.concept());
    long source = row.whole(VISIT.sourceConcept());
    String shown =
        concept != 0 || source != 0
            ? concepts.code(concept == 0 ? source : concept)
            : VISIT.sourceText(row);
    Set<VisitKind> usual = kinds.of(concept == 0 ? source : concept);
    When start = START.of(row);
    When end = END.of(row);
    Fact visit =
        siteKinds
            .add(entry, names(VISIT, row), shown.isEmpty() ? "0" : shown, usual, start, end)
            .formerKind(VisitKinds.formerCode(concept))
            .formerly(START.former(row, start), END.former(row, end), Double.NaN, "");
    VISIT.addTo(visit, "", /* withSource= */ true, row, entry, concepts);
    visit.tag(Tags.EMPTY_END, end == null ? Tags.YES : "");
    long to = dischargedTo(row);
    if (isStillPatient(row.whole("visit_type_concept_id"), to)) {
      visit.open();
    } else if (end == null && visit.has(Codes.ADMISSION)) {
      visit.open().tag(Tags.WRITTEN_END, Tags.NONE);
    }
    entry.tag("discharged_to", concepts.code(to));
  }

  /** CDM 5.4 renamed the column. */
  private static long dischargedTo(Row row) {
    return row.whole("discharged_to_concept_id") | row.whole("discharge_to_concept_id");
  }

  private static boolean isStillPatient(long type, long dischargedTo) {
    return type == STILL_PATIENT || Mended.in03(dischargedTo == STILL_PATIENT, false);
  }

  /** A detail is part of a visit, so its concept would count that visit again. */
  void detail(Row row, Entry entry) throws IOException {
    When start = DETAIL_START.of(row);
    When end = DETAIL_END.of(row);
    Long former = DETAIL_START.former(row, start);
    boolean isOpen = isStillPatient(row.whole("visit_detail_type_concept_id"), dischargedTo(row));
    Fact detail = entry.add(start).until(end).formerly(former, Double.NaN, "");
    DETAIL.addTo(detail, Qualifiers.DETAIL, /* withSource= */ true, row, entry, concepts);
    detail.tag(Tags.EMPTY_END, end == null ? Tags.YES : "");
    if (isOpen) {
      detail.open();
    }
    Set<VisitKind> listed = siteKinds.kindsOf(names(DETAIL, row));
    Set<VisitKind> is = listed.isEmpty() ? kinds.of(row.whole(DETAIL.concept())) : listed;
    if (is.contains(VisitKind.INTENSIVE_CARE)) {
      detail.intensiveCare();
    }
  }

  /** The site's source value says more than the concept that they were mapped to. */
  private List<String> names(RowCodes columns, Row row) {
    long concept = row.whole(columns.concept());
    long source = row.whole(columns.sourceConcept());
    return List.of(
        columns.sourceText(row),
        concepts.code(source),
        source == 0 ? "" : Long.toString(source),
        concepts.code(concept),
        OmopCodes.unlisted(concept),
        Long.toString(concept));
  }
}
