package org.halvern.model;

import static org.halvern.model.Times.SECONDS_PER_DAY;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.halvern.model.query.Measure;
import org.jspecify.annotations.Nullable;

/** An OMOP row as OHDSI's tools read it, rebuilt from the tags that the loader gives its events. */
public final class AsWritten {
  public static final String TABLE = "table";
  public static final String COLUMN = "column";
  public static final String DATE = "written_date";
  public static final String END = "written_end";
  public static final String VALUE = "written_value";
  public static final String DAYS_SUPPLY = "days_supply";

  /** The tags that are read in place of an event's own date, end and value. */
  public static final Set<String> OWN_FIELDS = Set.of(DATE, END, VALUE);

  /** The tags that hold a concept's code. Each has another for its id: see {@link #idOf}. */
  public static final Set<String> CONCEPT_TAGS =
      Set.of(
          "type",
          "unit",
          "result",
          "status",
          "specialty",
          "modifier",
          "qualifier",
          "gender",
          "race",
          "ethnicity");

  private static final String ID = "_id";

  /** The code of an observation period, which has no default end. */
  public static final String PERIOD = "OBSERVATION:period";

  /** The written date, end or value of a row that had none. */
  public static final String NONE = "none";

  /**
   * The row of attrition for entries whose own end gives them no exit. Tidy data has none, so it is
   * shown only where the count falls.
   */
  public static final String HAS_EXIT = "Has an exit date";

  /** The tables whose rows have a concept and a date. */
  public static final Set<String> TABLES =
      Set.of(
          "condition_occurrence",
          "drug_exposure",
          "procedure_occurrence",
          "device_exposure",
          "measurement",
          "observation",
          "specimen",
          "death",
          "visit_occurrence",
          "visit_detail",
          "condition_era",
          "drug_era",
          "dose_era");

  /** Their rows end on the next day, whatever they say. A person's may be a death. */
  private static final Set<String> OF_ONE_DAY =
      Set.of("procedure_occurrence", "measurement", "observation", "specimen", "death", "person");

  /** Their rows end after the supply, or else on the next day, unless they say when. */
  private static final Set<String> WITH_DEFAULT_END =
      Set.of("condition_occurrence", "drug_exposure", "device_exposure");

  /** The tags for a row's cells, besides those of its concepts. */
  private static final Set<String> OTHER_CELLS =
      Set.of("source", "range_low", "range_high", DAYS_SUPPLY, "era_count", "gap_days", "standard");

  private AsWritten() {}

  /** Whether the tag holds a cell of an OMOP row that ATLAS can test. */
  public static boolean isOfACell(String key) {
    return CONCEPT_TAGS.contains(key) || NewerTags.KEYS.contains(key) || OTHER_CELLS.contains(key);
  }

  /** Whether some OMOP data set could have this tag. */
  public static boolean mayBeInARow(String key, String value) {
    return switch (key) {
      case TABLE -> isOfOmop(value);
      case COLUMN -> value.equals("standard") || value.equals("source");
      default -> isOfACell(key);
    };
  }

  /** Whether the loader of OMOP gives events this table. */
  public static boolean isOfOmop(String table) {
    return TABLES.contains(table) || table.equals("observation_period") || table.equals("person");
  }

  /** The tag that keeps the concept as {@code OMOP:id}, unless that is its code too. */
  public static String idOf(String conceptTag) {
    return conceptTag + ID;
  }

  /** The tag of a concept's code, if this is the tag of its id. */
  public static Optional<String> codeTagOf(String key) {
    return CONCEPT_TAGS.stream().filter(tag -> key.equals(idOf(tag))).findAny();
  }

  /** Of an event {@link #of as written}: its row's standard concept, by id if that was kept. */
  public static String conceptOf(Event event) {
    Map<String, String> tags = event.details().tags();
    boolean lacksCause = event.code().equals("PERSON:death") && tags.containsKey(TABLE);
    return tags.getOrDefault(NewerTags.STANDARD_ID, lacksCause ? "OMOP:0" : event.code());
  }

  /** The qualifiers under which the table's rows are stored; the empty one is none. */
  public static List<String> qualifiersOf(String table) {
    return switch (table) {
      case "condition_occurrence" -> List.of("", Qualifiers.PROPOSED, Qualifiers.RULED_OUT);
      case "condition_era", "drug_era", "dose_era" -> List.of(Qualifiers.ERA);
      case "visit_detail" -> List.of(Qualifiers.DETAIL);
      default -> List.of("");
    };
  }

  /** Whether the row may start at another time than its event, or end before it starts. */
  public static boolean isAmended(Map<String, String> tags) {
    return tags.containsKey(DATE)
        || !tags.getOrDefault(END, NONE).equals(NONE)
        || tags.getOrDefault(DAYS_SUPPLY, "").startsWith("-");
  }

  /** Whether the row had a date at all. */
  public static boolean isDated(Event event) {
    return !NONE.equals(event.details().tags().get(DATE));
  }

  /** The event with its row's concept, date and end. That end may lie before the date. */
  public static Event of(Event event) {
    Map<String, String> tags = event.details().tags();
    Long date = date(tags.get(DATE));
    Event dated = date == null ? event : event.at(date, event.details().withDating(0, true));
    String code = event.code().substring(Qualifiers.of(event.code()).length());
    return dated
        .withCode(tags.getOrDefault("standard", code))
        .with(dated.details().withEnd(Ending.of(tags).at(Timelines.Row.of(dated, 0))));
  }

  /**
   * How the rows with some tags end.
   *
   * @param always the end that they all have, if any
   * @param orElse the end of one that has none stored, if any
   * @param days after their date, or null if they have no such default
   * @param keepsOwn whether a stored end comes before that default
   */
  public record Ending(
      @Nullable End always, @Nullable End orElse, @Nullable Integer days, boolean keepsOwn) {
    /** All that {@link #of} reads, and the tag that moves a row's start. */
    public static final Set<String> TAGS =
        Set.of(TABLE, COLUMN, DATE, END, NewerTags.EMPTY_END, DAYS_SUPPLY);

    public static Ending of(Map<String, String> tags) {
      String table = tags.getOrDefault(TABLE, "");
      if (OF_ONE_DAY.contains(table)) {
        return new Ending(null, null, 1, false);
      }
      Long written = date(tags.get(END));
      if (written != null) {
        return new Ending(new End(written, 0, true), null, null, false);
      }
      boolean isOpen = tags.containsKey(NewerTags.EMPTY_END) && tags.containsKey(COLUMN);
      End open = isOpen ? End.OPEN : null;
      if (!WITH_DEFAULT_END.contains(table)) {
        return new Ending(null, open, null, true);
      }
      double supply = Measure.numberIn(tags, DAYS_SUPPLY);
      return new Ending(
          null, open, Double.isNaN(supply) ? 1 : (int) supply, !tags.containsKey(END));
    }

    /** Of a row that already starts as written. */
    public @Nullable End at(Timelines.Row row) {
      if (always != null) {
        return always;
      }
      End stored = keepsOwn || orElse != null ? row.end() : null;
      if (stored == null && orElse != null) {
        return orElse;
      }
      return days == null || (stored != null && keepsOwn) ? stored : after(row, days);
    }
  }

  private static End after(Timelines.Row row, int days) {
    long date = row.localDate() + days * SECONDS_PER_DAY;
    long within = Math.clamp(date, Times.EARLIEST, Times.startOfDay(Times.LATEST));
    return days < 0 || within >= row.time()
        ? new End(within, 0, true)
        : new End(
            row.time(), (int) ((within - Times.startOfDay(row.time())) / SECONDS_PER_DAY), true);
  }

  /** Null for none, and for a tag that someone else wrote with another meaning. */
  private static @Nullable Long date(@Nullable String text) {
    if (text == null || text.equals(NONE)) {
      return null;
    }
    try {
      long date = LocalDate.parse(text).toEpochDay() * SECONDS_PER_DAY;
      return date >= Times.EARLIEST && date <= Times.LATEST ? date : null;
    } catch (DateTimeParseException _) {
      return null;
    }
  }
}
