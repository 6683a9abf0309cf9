package org.halvern.formats.atlas;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups of criteria, and the windows and counts in them, as guards.
 *
 * @param mayLackEnd whether their index may be a visit with no end. In SQL, no date compares with
 *     that
 */
record Groups(ConceptSets sets, boolean mayLackEnd) {
  /** By field, the tag of the person's row that holds it. */
  private static final Map<String, String> OF_PERSON =
      Map.of("Gender", "gender", "Race", "race", "Ethnicity", "ethnicity");

  /** More become one list, since the language allows far more guards in lists than in a chain. */
  private static final int MOST_IN_A_CHAIN = 16;

  private static final String SEX = "\"PERSON:sex:*\"";
  private static final String PERSON = SEX + " WITH \"table=person\"";

  Groups around(boolean indexMayLackEnd) {
    return new Groups(sets, indexMayLackEnd);
  }

  /** Guards that must all hold; none for an empty group, which always does. */
  List<String> guards(Fields group) {
    List<String> members = new ArrayList<>(group.list("CriteriaList", this::correlated));
    members.addAll(group.list("DemographicCriteriaList", this::demographic));
    members.addAll(group.list("Groups", this::guard));
    String type = group.text("Type", "ALL").toUpperCase(Locale.ROOT);
    long count = group.natural("Count");
    return members.isEmpty()
        ? members
        : switch (type) {
          case "ALL" -> members.size() > MOST_IN_A_CHAIN ? List.of(all(members)) : members;
          case "ANY" -> List.of(QueryPhrases.group(type, members));
          case "AT_LEAST", "AT_MOST" ->
              List.of(QueryPhrases.group(type.replace('_', ' ') + " " + count, members));
          default -> throw group.unsupported("Type " + type);
        };
  }

  /** The group as one guard. */
  String guard(Fields group) {
    return all(guards(group));
  }

  private static String all(List<String> guards) {
    return guards.isEmpty() ? QueryPhrases.DURING_OBSERVATION : QueryPhrases.group("ALL", guards);
  }

  private String demographic(Fields fields) {
    List<String> guards = ofPerson(fields);
    if (guards.isEmpty()) {
      // Circe joins the person's row even where it tests nothing of it.
      guards.add(PERSON + " AT ANY TIME");
    }
    Stream.of("OccurrenceStartDate", "OccurrenceEndDate")
        .filter(fields::has)
        .forEach(name -> guards.add(dated(fields, name)));
    if (mayLackEnd && fields.has("OccurrenceEndDate")) {
      guards.add(QueryPhrases.HAS_END);
    }
    return all(guards);
  }

  /** The person's row may be at any site, so these are guards and no filters. */
  List<String> ofPerson(Fields fields) {
    List<String> guards = new ArrayList<>();
    for (String name : fields.names()) {
      String tag = OF_PERSON.get(ConceptSets.asList(name));
      if (name.equals("Age") || name.equals("AgeAtStart")) {
        guards.add(
            RangeSide.asGuard(
                fields.part(name, RangeSide::ofWholes),
                limit -> "AGE BY YEAR " + limit.compared()));
      } else if (tag != null) {
        ConceptSets.Chosen concepts = sets.among(fields, name);
        // A sex from elsewhere lacks the tag too.
        String rows = concepts.hasZero() ? PERSON : SEX;
        guards.add(TableRows.passingAny(rows, TableRows.having(tag, concepts)) + " AT ANY TIME");
      }
    }
    return guards;
  }

  /** A filter would test the stored date, and this tests the written one. */
  static String dated(Fields fields, String name) {
    String edge = name.endsWith("StartDate") ? "IT " : "ITS END ";
    return RangeSide.asGuard(
        fields.part(name, RangeSide::ofDates), limit -> edge + limit.sinceOrUntil());
  }

  private String correlated(Fields fields) {
    Occurrence occurrence = fields.part("Occurrence", Occurrence::read);
    boolean byConcept = occurrence.tally.startsWith("CODES") && occurrence.matters();
    Criterion.Role role = byConcept ? Criterion.Role.COUNTED_BY_CONCEPT : Criterion.Role.OTHER;
    List<Window> windows = windows(fields);
    boolean byItsEnd =
        windows.stream()
            .anyMatch(
                window ->
                    window.ofEnd
                        && (window.low != null || window.high != null || isClipped(fields)));
    Criterion.Step step =
        fields.part("Criteria", holder -> Criterion.read(holder, role, byItsEnd, this));
    String rows = QueryPhrases.enclosed(step.text());
    if (isClipped(fields) && windows.stream().anyMatch(each -> each.ofEnd && each.low == null)) {
      // The open bound is the period's start, which a row that ends before it starts can miss.
      rows =
          "(%s AND NOT %s EVER AFTER ITS END ON OR BEFORE IT)"
              .formatted(rows, QueryPhrases.joined(QueryPhrases.OBSERVED));
    }
    List<String> atFarEdges =
        windows.stream().flatMap(window -> window.atFarEdges.stream()).toList();
    if (isClipped(fields) && !atFarEdges.isEmpty()) {
      rows = QueryPhrases.enclosed(QueryPhrases.guarded(rows, atFarEdges));
    }
    String what = rows + " " + places(fields, windows);
    String counted = occurrence.count + " " + (step.isOnce() ? "" : occurrence.tally) + what;
    String atLeast = occurrence.count == 1 ? what : "AT LEAST " + counted;
    String atMost = occurrence.count == 0 ? "NOT " + what : "AT MOST " + counted;
    String guard =
        switch (occurrence.type) {
          case AT_LEAST -> atLeast;
          case AT_MOST -> atMost;
          case EXACTLY ->
              occurrence.count == 0 ? atMost : QueryPhrases.group("ALL", List.of(atLeast, atMost));
        };
    if (!mayLackEnd || windows.stream().noneMatch(Window::readsIndexEnd)) {
      return guard;
    }
    return occurrence.admitsNone()
        ? QueryPhrases.group("ANY", List.of(QueryPhrases.LACKS_END, guard))
        : QueryPhrases.group("ALL", List.of(QueryPhrases.HAS_END, guard));
  }

  private record Occurrence(Type type, long count, String tally) {
    /** In the order of their numbers. */
    enum Type {
      EXACTLY,
      AT_MOST,
      AT_LEAST
    }

    static Occurrence read(Fields fields) {
      long type = fields.whole("Type");
      if (type < 0 || type >= Type.values().length) {
        throw fields.unsupported("Type " + type);
      }
      String column = fields.text("CountColumn", "DOMAIN_CONCEPT");
      String tally =
          switch (fields.flag("IsDistinct") ? column : "") {
            case "" -> "EVENTS OF ";
            case "DOMAIN_CONCEPT" -> "CODES OF ";
            case "START_DATE" -> "";
            default -> throw fields.unsupported("CountColumn " + column);
          };
      return new Occurrence(Type.values()[(int) type], fields.natural("Count"), tally);
    }

    boolean admitsNone() {
      return type == Type.AT_MOST || count == 0;
    }

    /** Whether it asks more than if there is one. */
    boolean matters() {
      return count > (type == Type.AT_LEAST ? 1 : 0);
    }
  }

  private static boolean isClipped(Fields fields) {
    return !fields.flag("IgnoreObservationPeriod");
  }

  private static List<Window> windows(Fields fields) {

    List<Window> windows = new ArrayList<>();
    for (String name : List.of("StartWindow", "EndWindow")) {
      if (fields.has(name)) {
        windows.add(fields.part(name, window -> Window.read(window, name.equals("EndWindow"))));
      }
    }
    return windows;
  }

  private static String places(Fields fields, List<Window> windows) {
    List<String> places = new ArrayList<>();
    windows.forEach(window -> places.addAll(window.places()));
    if (fields.flag("RestrictVisit")) {
      places.add("IN THE SAME VISIT");
    }
    if (isClipped(fields)) {
      // An open bound is the period's edge, for an event's end too.
      boolean wholly = windows.stream().anyMatch(window -> window.ofEnd && window.high == null);
      places.add((wholly ? "WHOLLY " : "") + "IN THE SAME SPAN OF " + QueryPhrases.OBSERVED);
    }
    return places.isEmpty() ? "AT ANY TIME" : String.join(" ", places);
  }

  /**
   * Its bounds are days, or null if open.
   *
   * @param atFarEdges guards on the event, for bounds that are open towards the other bound's side
   */
  private record Window(
      boolean ofEnd,
      boolean fromEnd,
      @Nullable Long low,
      @Nullable Long high,
      List<String> atFarEdges) {
    static Window read(Fields fields, boolean isEndWindow) {
      boolean ofEnd = fields.mentions("UseEventEnd") ? fields.flag("UseEventEnd") : isEndWindow;
      Fields start = fields.part("Start", Fields::later);
      Fields end = fields.part("End", Fields::later);
      // The event starts in the index's period, so that is the one around the event too.
      String period = QueryPhrases.joined(QueryPhrases.OBSERVED);
      String edge = ofEnd ? "ITS END" : "IT";
      List<String> atFarEdges = new ArrayList<>();
      if (!start.has("Days") && start.whole("Coeff") != -1) {
        atFarEdges.add(period + " ENDING ON OR AFTER IT ENDING ON OR BEFORE " + edge);
      }
      if (!end.has("Days") && end.whole("Coeff") == -1) {
        atFarEdges.add(period + " ON OR BEFORE IT ON OR AFTER " + edge);
      }
      return new Window(
          ofEnd,
          fields.flag("UseIndexEnd"),
          start.readWhole(Window::days).orElse(null),
          end.readWhole(Window::days).orElse(null),
          atFarEdges);
    }

    private static Optional<Long> days(Fields bound) {
      long sign = bound.whole("Coeff");
      return bound.has("Days") ? Optional.of(sign * bound.whole("Days")) : Optional.empty();
    }

    boolean readsIndexEnd() {
      return fromEnd && (low != null || high != null);
    }

    List<String> places() {
      String anchor = fromEnd ? " ITS END" : " IT";
      List<String> sides = new ArrayList<>();
      if (low != null && high != null && low <= high) {
        sides.add("FROM " + QueryPhrases.offset(low) + " TO " + QueryPhrases.offset(high));
      } else {
        if (low != null) {
          sides.add(low == 0 ? "ON OR AFTER" : "NO EARLIER THAN " + QueryPhrases.offset(low));
        }
        if (high != null) {
          sides.add(high == 0 ? "ON OR BEFORE" : "NO LATER THAN " + QueryPhrases.offset(high));
        }
      }
      return sides.stream().map(side -> (ofEnd ? "ENDING " : "") + side + anchor).toList();
    }
  }
}
