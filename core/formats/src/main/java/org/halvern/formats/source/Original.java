package org.halvern.formats.source;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.halvern.formats.DerivedTags;
import org.halvern.formats.EventFields;
import org.halvern.formats.dataset.CodeSystems;
import org.halvern.formats.dataset.Tags;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.halvern.model.Qualifiers;
import org.halvern.model.RepeatedTags;

/**
 * What a data set's event was when it was corrected by id, mostly as digests. An id alone does not
 * say, and later loads must recognize the event when its row has changed. It is stored as a
 * retraction, among the {@link SourceNames#correctionsOf corrections} of the event's source.
 *
 * @param id that of the corrected event
 * @param patient whom the source last gave it to
 * @param aliases first its code with its date; then the row's other codes, and its concepts' ids
 * @param content its date and value
 * @param record see {@link Records}
 * @param hasLeft whether its row has left the extract
 * @param mark see {@link DerivedTags#markOfOldExport}; empty if the row was since read under
 *     another id
 * @param fields digests that tell which of them a correction has changed; empty before release 0.5
 * @param isWatched whether its row has left, and no load has yet stopped at one of its date
 * @param laterForms the last few that loads have given its row under the same id
 */
public record Original(
    String id,
    String source,
    String table,
    String patient,
    String code,
    List<String> aliases,
    String content,
    String record,
    boolean hasLeft,
    String mark,
    String fields,
    boolean isWatched,
    List<String> laterForms)
    implements ControlRow {
  public static final String TAG = "original";

  private static final String MARK_TAG = "mark";
  private static final String FIELDS_TAG = "fields";
  private static final String WATCHED_TAG = "watched";
  private static final String LATER_TAG = "later";
  private static final String ID_END = "!";

  /** Keeps the row apart from the events of a hospital whose own ids may end in anything. */
  private static final String OF_OWN_ID = "!q7Zk0w";

  private static final String SEX = "PERSON:sex:";
  private static final String OF_VISITS = "ADT:";
  public static final int DIGEST_CHARS = 8;

  /** More would not fit into a tag. */
  private static final int MAX_ALIASES = 24;

  private static final int MAX_LATER_FORMS = 7;

  /** Of an event that names its source. */
  public static Original of(String id, Event event) {
    return new Original(
        id,
        SourceNames.correctionsOf(event.details().source()),
        event.details().tags().getOrDefault(Declared.TABLE_TAG, ""),
        patientOf(event),
        codeOf(event),
        aliasesOf(event),
        contentOf(event),
        Records.of(event),
        false,
        id.equals(event.id()) ? DerivedTags.markOfOldExport(event) : "",
        "",
        false,
        List.of());
  }

  /** Whether a higher revision of this stored row corrects a data set's event. */
  public static boolean isDue(Event stored) {
    return stored.revision() == 1
        && !stored.deleted()
        && !stored.details().source().isEmpty()
        && stored.details().tags().containsKey(Declared.TABLE_TAG)
        && CorrectedIds.mayBeOfDataSet(stored.id());
  }

  /** Whether it is a row of a named event file, whose next extract may give it another id. */
  public static boolean isOfExtract(Event stored) {
    String source = stored.details().source();
    return !stored.deleted()
        && (CorrectedIds.mayBeOfDataSet(stored.id())
            ? stored.revision() == 1 && (StoredIds.isOfFirstRelease(stored.id()) || !isDue(stored))
            : stored.id().length() + OF_OWN_ID.length() + ID_END.length()
                <= EventFields.MAX_TEXT_CHARS)
        && !source.isEmpty()
        && SourceNames.shown(source).equals(source)
        && !SourceNames.isOfUnnamedFile(source);
  }

  public static String rowIdOf(String correctedId) {
    return correctedId + (CorrectedIds.mayBeOfDataSet(correctedId) ? "" : OF_OWN_ID) + ID_END;
  }

  public static boolean isIn(Details details) {
    return details.tags().containsKey(TAG);
  }

  /** False unless these are the details of one that {@link #hasLeft}. */
  public static boolean hasLeftIn(Details details) {
    return details.tags().getOrDefault(TAG, "").endsWith(" " + true);
  }

  /** The id, and that of the corrected event if it may be the {@link #rowIdOf} one. */
  public static List<String> idsIn(String rowId) {
    return rowId.endsWith(ID_END) ? List.of(rowId, correctedIdOf(rowId)) : List.of(rowId);
  }

  private static String correctedIdOf(String rowId) {
    String end = rowId.endsWith(OF_OWN_ID + ID_END) ? OF_OWN_ID + ID_END : ID_END;
    return rowId.substring(0, rowId.length() - end.length());
  }

  public static Optional<Original> in(Event row) {
    return ControlRow.in(row, Original.class);
  }

  static Optional<ControlRow> decode(Event row) {
    if (!row.id().endsWith(ID_END)) {
      return Optional.empty();
    }
    List<String> words = Splitter.on(' ').splitToList(row.details().tags().getOrDefault(TAG, ""));
    if (words.size() != 6) {
      return Optional.empty();
    }
    return Optional.of(
        new Original(
            correctedIdOf(row.id()),
            row.details().source(),
            row.details().tags().getOrDefault(Declared.TABLE_TAG, ""),
            words.get(0),
            words.get(1),
            Splitter.fixedLength(DIGEST_CHARS).omitEmptyStrings().splitToList(words.get(2)),
            words.get(3),
            words.get(4),
            Boolean.parseBoolean(words.get(5)),
            row.details().tags().getOrDefault(MARK_TAG, ""),
            String.join("", Maps.filterKeys(row.details().tags(), Original::isOfFields).values()),
            row.details().tags().containsKey(WATCHED_TAG),
            Splitter.on(' ')
                .omitEmptyStrings()
                .splitToList(row.details().tags().getOrDefault(LATER_TAG, ""))));
  }

  public static String patientOf(Event event) {
    return digest(event.patient());
  }

  public static String digestOf(String patientOrCode) {
    return digest(patientOrCode);
  }

  public boolean isOf(String patientName) {
    return patient.equals(digest(patientName));
  }

  /** A patient has one sex, so its codes count as one. */
  public static String codeOf(Event event) {
    return digest(event.code().startsWith(SEX) ? SEX : event.code());
  }

  /** Whether this or an earlier release gave the event a code with that digest. */
  public static boolean hadCode(Event event, String code) {
    return codeOf(event).equals(code)
        || digest(CodeSystems.underOtherLevel(event.code())).equals(code)
        || isWrittenCode(event, code);
  }

  /** A load may have named the vocabulary of its code system only since. */
  private static boolean isWrittenCode(Event event, String code) {
    String written = event.details().tags().get(Tags.WRITTEN_CODE);
    return written != null && digest(Qualifiers.of(event.code()) + written).equals(code);
  }

  public static String contentOf(Event event) {
    return digest(Long.toString(event.localDate()), Double.toString(event.value()));
  }

  /** Another {@code concept} table gives the same row other codes, and the same ids. */
  public static List<String> aliasesOf(Event event) {
    Map<String, String> tags = event.details().tags();
    return Streams.concat(
            Stream.of(dated(event.code(), event)),
            Stream.of(Tags.STANDARD_ID, Tags.SOURCE_ID).filter(tags::containsKey).map(tags::get),
            event.details().rowCodes().stream().filter(code -> !code.equals(event.code())))
        .map(Original::digest)
        .distinct()
        .limit(MAX_ALIASES)
        .toList();
  }

  /** The first of the event's aliases, if it had that code. */
  public static String datedCodeOf(String code, Event event) {
    return digest(dated(code, event));
  }

  private static String dated(String code, Event event) {
    return code + " " + event.localDate();
  }

  /** For two events of one row. Those of a stay each say something of their own. */
  public static boolean isOtherCodeFor(Event one, Event other) {
    return !one.code().startsWith(OF_VISITS) && contentOf(one).equals(contentOf(other));
  }

  public boolean saysTheSameAs(Event event) {
    return code.equals(codeOf(event)) && content.equals(contentOf(event));
  }

  public Original ofRecord(String newRecord) {
    return changed(copy -> copy.record = newRecord);
  }

  public Original ofSource(String name) {
    return changed(copy -> copy.source = SourceNames.correctionsOf(name));
  }

  public Original asLeft(boolean staysWatched) {
    return changed(
        copy -> {
          copy.hasLeft = true;
          copy.isWatched = staysWatched;
        });
  }

  public Original withFields(String digests) {
    return changed(copy -> copy.fields = digests);
  }

  public Original withCodeOf(Event event) {
    return changed(copy -> copy.code = codeOf(event));
  }

  public Original codedAs(Event event) {
    return changed(
        copy -> {
          copy.code = codeOf(event);
          copy.aliases = aliasesOf(event);
          copy.content = contentOf(event);
        });
  }

  /** The source now gives the row so, and may next give it another id. */
  public Original seenAs(Event event) {
    String form = patientOf(event) + codeOf(event) + aliasesOf(event).getFirst() + contentOf(event);
    if (lastForm().isOf(event.patient()) && lastForm().saysTheSameAs(event)) {
      return this;
    }
    return changed(
        copy ->
            copy.laterForms =
                Stream.concat(Stream.of(form), laterForms.stream())
                    .distinct()
                    .limit(MAX_LATER_FORMS)
                    .toList());
  }

  /** The row as it was corrected, and as it was {@link #seenAs seen} since. */
  public Stream<Original> forms() {
    return Stream.concat(Stream.of(this), laterForms.stream().map(this::inForm));
  }

  public Original lastForm() {
    return laterForms.isEmpty() ? this : inForm(laterForms.getFirst());
  }

  private Original inForm(String form) {
    List<String> digests = Splitter.fixedLength(DIGEST_CHARS).splitToList(form);
    List<String> dated =
        Stream.concat(Stream.of(digests.get(2)), aliases.stream().skip(1)).toList();
    return changed(
        copy -> {
          copy.patient = digests.get(0);
          copy.code = digests.get(1);
          copy.aliases = dated;
          copy.content = digests.get(3);
          copy.laterForms = List.of();
        });
  }

  /** A stored row as release 0.4 reads it. */
  public static Event withoutNewerTags(Event row) {
    var tags = new TreeMap<>(row.details().tags());
    tags.keySet().removeIf(Original::isOfFields);
    tags.remove(WATCHED_TAG);
    tags.remove(LATER_TAG);
    return row.with(row.details().withTags(ImmutableSortedMap.copyOfSorted(tags)));
  }

  public Original ofPatientOf(Event moved) {
    return changed(copy -> copy.patient = patientOf(moved));
  }

  /**
   * The row that stores this, unless the stored one says the same.
   *
   * @param stored the row under {@link #rowIdOf} its id
   */
  public Optional<Event> rowAfter(Optional<Event> stored) {
    if (stored.flatMap(Original::in).filter(this::equals).isPresent()) {
      return Optional.empty();
    }
    var tags = ImmutableSortedMap.<String, String>naturalOrder();
    tags.put(
        TAG,
        String.join(
            " ",
            patient,
            code,
            String.join("", aliases),
            content,
            record,
            Boolean.toString(hasLeft)));
    if (!mark.isEmpty()) {
      tags.put(MARK_TAG, mark);
    }
    List<String> pieces =
        Splitter.fixedLength(EventFields.MAX_TEXT_CHARS).omitEmptyStrings().splitToList(fields);
    for (int piece = 0; piece < pieces.size(); piece++) {
      tags.put(RepeatedTags.keyAt(FIELDS_TAG, piece), pieces.get(piece));
    }
    if (!laterForms.isEmpty()) {
      tags.put(LATER_TAG, String.join(" ", laterForms));
    }
    if (isWatched) {
      tags.put(WATCHED_TAG, Tags.YES);
    }
    if (!table.isEmpty()) {
      tags.put(Declared.TABLE_TAG, table);
    }
    return Optional.of(
        Event.retraction(rowIdOf(id), stored.map(Event::revision).orElse(0L) + 1)
            .with(Details.NONE.withTags(tags.buildOrThrow()).withSource(source)));
  }

  private Original changed(Consumer<Copy> change) {
    var copy = new Copy();
    change.accept(copy);
    return new Original(
        id,
        copy.source,
        table,
        copy.patient,
        copy.code,
        copy.aliases,
        copy.content,
        copy.record,
        copy.hasLeft,
        mark,
        copy.fields,
        copy.isWatched,
        copy.laterForms);
  }

  /** The components that loads change. */
  private final class Copy {
    String source = source();
    String patient = patient();
    String code = code();
    List<String> aliases = aliases();
    String content = content();
    String record = record();
    boolean hasLeft = hasLeft();
    String fields = fields();
    boolean isWatched = isWatched();
    List<String> laterForms = laterForms();
  }

  private static boolean isOfFields(String key) {
    return RepeatedTags.plainKey(key).equals(FIELDS_TAG);
  }

  private static String digest(String... texts) {
    return RowIds.digits(RowIds.hash(texts), DIGEST_CHARS);
  }
}
