package org.halvern.formats.dataset;

import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.BadField;
import org.halvern.formats.EventFields;
import org.halvern.formats.Field;
import org.halvern.formats.dataset.Fact.Role;
import org.halvern.formats.source.ResourceVersion;
import org.halvern.formats.source.SupersededNotice;
import org.halvern.formats.table.Mended;
import org.halvern.formats.table.Release;
import org.halvern.formats.table.When;
import org.halvern.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * What one row says: facts that all go to one site, or a reason why there are none. Dates are given
 * as written, missing ones too; {@link Intake} mends them once it has all of the patient's rows.
 */
public final class Entry {
  /** The place of a row that names no care site or organization. */
  public static final int NOWHERE = ScratchIndex.ABSENT;

  /** Leaves room for the codes of a stay. */
  private static final int MAX_CODES = EventFields.MAX_ROW_CODES - 96;

  final String table;
  public final String rowKey;
  String patient;
  public final List<Fact> facts = new ArrayList<>(1);
  final List<String> notes = new ArrayList<>(0);

  /** Like those of a {@link Fact}. */
  List<String> tags = List.of();

  /** The {@link SupersededNotice#of} of each event that it no longer gives under that id. */
  public final List<Event> superseded = new ArrayList<>(0);

  /** The {@code EarlierReading} of each of those that a site may have corrected. */
  public List<Event> readings = List.of();

  String visit = "";
  int site = NOWHERE;

  /** Why the row gives no event, or empty. */
  String skipped = "";

  /** The origin and patient in the ids of release 0.1, or empty if they are the row's own. */
  public String formerOrigin = "";

  public String formerPatient = "";

  /** Null unless later versions of the row replace its events. */
  public @Nullable ResourceVersion version;

  public Release rules = Release.CURRENT;

  /** The row as an earlier release read it, if this or another row of the patient differed then. */
  public @Nullable Entry previous;

  /** The codes of the events that it gives for a whole stay, or a whole time in intensive care. */
  public List<Joint> joints = List.of();

  /**
   * @param dating the row that gives the event its time
   * @param rows all that the event stands for
   */
  public record Joint(String code, Entry dating, List<Entry> rows) {}

  /** Null unless the row is a visit's. */
  VisitMap.@Nullable Classed classed;

  boolean mayBePadded;

  /** Where the row was read, for the report. */
  int file;

  long line;

  /**
   * @param rowKey tells the row from others of its table with the same content
   */
  public Entry(String table, String rowKey, String patient) {
    this(table, rowKey, patient, "it names no patient");
  }

  /**
   * @param whyNoPatient the reason to skip the row if the patient is empty
   */
  public Entry(String table, String rowKey, String patient, String whyNoPatient) {
    this.table = table;
    this.rowKey = rowKey;
    this.patient = Fact.normal(patient);
    if (patient.isEmpty()) {
      skip(whyNoPatient);
    }
  }

  /** A row of a kind that never becomes an event. */
  public static Entry skipped(String reason) {
    var entry = new Entry("", "", "-");
    entry.skip(reason);
    return entry;
  }

  public String patient() {
    return patient;
  }

  /** Empty for none. */
  public String visit() {
    return visit;
  }

  /** Leaves the row out, whatever is added to it. The first reason counts. */
  public void skip(String reason) {
    if (skipped.isEmpty()) {
      skipped = reason;
    }
  }

  public boolean hasFacts() {
    return skipped.isEmpty() && !facts.isEmpty();
  }

  public String table() {
    return table;
  }

  /** Takes back its {@link #death}, since another row tells of that. */
  public void dropDeath() {
    facts.removeIf(fact -> fact.role == Role.DEATH);
  }

  void dropEmptyFacts() {
    facts.removeIf(fact -> fact.codes.isEmpty() && !fact.intensiveCare && !fact.isVisit());
    if (facts.isEmpty()) {
      skip("it has no code");
    }
  }

  /** Refuses what no event can hold now, while the caller knows the line. */
  Entry checked(Terms terms) {
    dropEmptyFacts();
    for (Fact fact : skipped.isEmpty() ? facts : List.<Fact>of()) {
      if (fact.codes.size() > MAX_CODES) {
        throw new BadField(Field.CODE, "has more than " + MAX_CODES + " codings or parents");
      }
      for (Fact.Code code : fact.codes) {
        EventFields.check(new Event("-", 1, false, patient, code.text(), 0, fact.value, fact.unit));
      }
      fact.former = terms.mayMeetFormerIds() ? fact.former : null;
    }
    return this;
  }

  void readAt(int fileNumber, long lineNumber) {
    for (Entry reading = this; reading != null; reading = reading.previous) {
      reading.file = fileNumber;
      reading.line = lineNumber;
    }
  }

  /** Tells the user of something that was assumed or left out of a row that is saved. */
  public void note(String remark) {
    if (!notes.contains(remark)) {
      notes.add(remark);
    }
  }

  /**
   * Takes a site's number from {@link SiteChooser}, unless an earlier call gave one. A row in a
   * visit goes with that visit, whatever is said here.
   */
  public void placeAt(int siteOrNowhere) {
    if (site == NOWHERE) {
      site = siteOrNowhere;
    }
  }

  /** Names the row's visit; for a visit's own row, itself. Empty for none. */
  public Entry inVisit(String id) {
    if (id.length() > EventFields.MAX_TEXT_CHARS) {
      throw new BadField(
          Field.ID, "of the visit is longer than " + EventFields.MAX_TEXT_CHARS + " characters");
    }
    visit = Fact.normal(id);
    return this;
  }

  /** Tags all of the row's events. An empty value gives no tag. */
  public Entry tag(String key, String text) {
    tags = Fact.withTag(tags, key, text);
    return this;
  }

  /**
   * Says that the row is a FHIR resource, named by its table and key. Its events replace those of
   * its earlier versions, and if it gives none, it takes them back.
   */
  public Entry asResource(ResourceVersion copy) {
    version = rowKey.isEmpty() ? null : copy;
    copy.tags().forEach(this::tag);
    return this;
  }

  /** Says that its times may be dates that were padded with 00:00:00. */
  public void mayPad() {
    mayBePadded = true;
  }

  /** What release 0.1 took for the table, row and patient, where that is not what is given here. */
  public Entry formerly(String oldTable, String oldRowKey, String oldPatient) {
    formerOrigin = oldTable + "/" + oldRowKey;
    formerPatient = oldPatient;
    return this;
  }

  /** Adds a happening, which counts once it has a code. */
  public Fact add(@Nullable When start) {
    return add(Role.PLAIN, start);
  }

  /** Without a date there is no birth. */
  public Fact birth(@Nullable When when) {
    return add(Role.BIRTH, when).code(Codes.BIRTH);
  }

  /** Adds a fact with a code from {@link Codes#sex}, or the like, on the date of birth. */
  public Fact sex(String code) {
    return add(Role.SEX, null).code(code);
  }

  /** Says that the patient has died, with or without a date. */
  public Fact death(@Nullable When when) {
    return add(Role.DEATH, when).code(Codes.DEATH);
  }

  /** Whether a field that every patient has tells of a death. The living may have a placeholder. */
  public static boolean isDeath(@Nullable When when) {
    return when != null && (!when.isNever() || Mended.in04(false, () -> true));
  }

  /** Adds a period of observation, with its start and end. */
  public Fact period(@Nullable When start, @Nullable When end) {
    return add(Role.PERIOD, start)
        .code(Codes.OBSERVATION_PERIOD, "", Codes.OBSERVATION_START)
        .code(Codes.OBSERVATION_START)
        .until(end);
  }

  /**
   * Adds the visit that {@link #inVisit} names. Inpatient visits that make up one stay give one
   * admission and one discharge between them.
   *
   * @param kind {@link Codes#ADMISSION}, {@link Codes#EMERGENCY}, {@link Codes#OUTPATIENT} or
   *     {@link Codes#OTHER_VISIT}
   */
  public Fact visit(String kind, @Nullable When start) {
    return add(kind.equals(Codes.ADMISSION) ? Role.INPATIENT_VISIT : Role.VISIT, start).code(kind);
  }

  public Entry oldest() {
    return previous == null ? this : previous.oldest();
  }

  /** Takes the readings that are newer than that release's off the chain. */
  public Entry asReadBy(Release release) {
    if (previous != null && previous.rules.compareTo(release) <= 0) {
      return previous.asReadBy(release);
    }
    rules = release;
    return this;
  }

  public void addReading(Event reading) {
    readings = readings.isEmpty() ? new ArrayList<>(1) : readings;
    readings.add(reading.withPatient(patient));
  }

  void givesFor(String code, Entry dating, List<Entry> rows) {
    joints = joints.isEmpty() ? new ArrayList<>(3) : joints;
    joints.add(new Joint(code, dating, rows));
  }

  Fact add(Role role, @Nullable When start) {
    var fact = new Fact(role, start);
    facts.add(fact);
    return fact;
  }
}
