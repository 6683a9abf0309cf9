package org.halvern.formats.source;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.halvern.formats.EventFields;
import org.halvern.model.Event;
import org.halvern.model.Refusal;

/** Turns {@link RowIds} into the ids that a site stores for one source. Thread-safe. */
public final class StoredIds {
  /** Added to the id of a resource's event if another event has that id, or has had it. */
  public static final String DISPLACED = "~";

  private static final int FORMER_ID_CHARS = 17;
  private static final Pattern FORMER_ID = Pattern.compile("h[A-Za-z0-9_-]{16}");

  /** Ids of that shape which people make up. A hash looks so less than once in ten million. */
  private static final Pattern MADE_UP = Pattern.compile("h([0-9a-fA-F]{16}|[^A-Z]*[0-9]{6})");

  /** A long number, or a shorter one with no capital letter. */
  private static final Pattern NUMBERED = Pattern.compile(".*[0-9]{6}.*|[^A-Z]*[0-9]{4}[^A-Z]*");

  /** Of each ASCII character as a digit, or -1. */
  private static final int[] VALUES = IntStream.range(0, 128).map(RowIds.DIGITS::indexOf).toArray();

  private final int[] salt;

  /**
   * An event's ids.
   *
   * @param resource what the ids of its resource's events begin with; empty for a table's row
   * @param former the stored ids that earlier releases gave it, where they differ
   * @param formerEnd the id that the first release gave the event at this span's end, or empty
   */
  public record Ids(String stored, String resource, List<String> former, String formerEnd) {
    public Stream<String> all() {
      return Stream.concat(Stream.of(stored), former.stream());
    }

    public Ids storedAs(String id) {
      return new Ids(id, resource, former, formerEnd);
    }

    public boolean isFirstOfResource() {
      return !resource.isEmpty() && stored.equals(ofResource(resource, 0));
    }
  }

  public StoredIds(String source) {
    salt =
        RowIds.digits(RowIds.hash(source), RowIds.CONTENT_CHARS)
            .chars()
            .map(RowIds.DIGITS::indexOf)
            .toArray();
  }

  public static String ofResource(String resource, int ordinal) {
    return resource + RowIds.suffix(ordinal);
  }

  /** The inverse of {@link #ofResource}. */
  public static String resourceOf(String stored) {
    return stored.substring(0, RowIds.RESOURCE_CHARS);
  }

  /** The place of a stored event among those of its resource. */
  public static int ordinalOf(String stored) {
    return stored
        .substring(RowIds.RESOURCE_CHARS)
        .replace(DISPLACED, "")
        .chars()
        .reduce(
            0, (ordinal, digit) -> ordinal * RowIds.DIGITS.length() + RowIds.DIGITS.indexOf(digit));
  }

  /** Refuses an id that no importer gives. */
  public Ids of(String rowId) {
    int space = rowId.indexOf(RowIds.BEFORE_FORMER);
    int end = space < 0 ? rowId.length() : space;
    boolean ofResource = rowId.charAt(0) == RowIds.OF_RESOURCE;
    int hashed = ofResource ? RowIds.RESOURCE_CHARS : RowIds.CONTENT_CHARS;
    if (ofResource
        ? end <= hashed + 1
        : rowId.charAt(0) != RowIds.OF_CONTENT || end != hashed + 1) {
      throw notARowId();
    }
    char[] mixed = new char[hashed];
    for (int i = 0; i < hashed; i++) {
      char c = rowId.charAt(i + 1);
      int digit = c < VALUES.length ? VALUES[c] : -1;
      if (digit < 0) {
        throw notARowId();
      }
      mixed[i] = RowIds.DIGITS.charAt(digit ^ salt[i]);
    }
    String hash = new String(mixed);
    String stored = ofResource ? hash + rowId.substring(hashed + 1, end) : hash;
    String resource = ofResource ? hash : "";
    if (space < 0) {
      return new Ids(stored, resource, List.of(), "");
    }
    List<String> former = new ArrayList<>();
    String formerEnd = "";

    for (String word : RowIds.WORDS.split(rowId.substring(space + 1))) {
      if (word.startsWith(RowIds.BEFORE_FORMER_END)) {
        formerEnd = word.substring(RowIds.BEFORE_FORMER_END.length());
      } else if (!word.equals(RowIds.ONLY_KEPT) && !word.startsWith(RowIds.BEFORE_OPEN_STAY)) {
        former.add(formerId(word));
      }
    }
    return new Ids(stored, resource, former, formerEnd);
  }

  /** The stored form of an id that an earlier release gave. */
  public String formerId(String word) {
    return word.isEmpty() || word.startsWith(RowIds.OF_FIRST_RELEASE) ? word : of(word).stored();
  }

  /** A hash looks so a few times in 100,000, which is too often for {@link #isLegacy}. */
  public static boolean mayBeMadeUp(String id) {
    return NUMBERED.matcher(id).matches() && id.chars().filter(Character::isUpperCase).count() <= 2;
  }

  public static boolean isOfFirstRelease(String stored) {
    return stored.length() == FORMER_ID_CHARS && FORMER_ID.matcher(stored).matches();
  }

  /**
   * Whether the first release may have stored this event from a data set. It gave those a derived
   * id that, unlike the derived id of any other event, does not follow from the event's content.
   */
  public static boolean isLegacy(Event event) {
    String id = event.id();
    return id.length() == FORMER_ID_CHARS
        && event.revision() == 1
        && !event.deleted()
        && event.details().isNone()
        && FORMER_ID.matcher(id).matches()
        && !MADE_UP.matcher(id).matches()
        && !id.equals(
            EventFields.of(
                    null,
                    1,
                    event.patient(),
                    event.code(),
                    event.time(),
                    event.value(),
                    event.unit())
                .id());
  }

  private static Refusal notARowId() {
    return new Refusal(Refusal.Kind.BAD_INPUT, "an event of the data set has a malformed id");
  }
}
