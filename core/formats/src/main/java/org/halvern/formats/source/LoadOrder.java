package org.halvern.formats.source;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.halvern.model.Refusal;

/**
 * What a load asks of a site. It comes before the load's event stream, as JSON after its length.
 *
 * @param insteadOf a source that goes in the same version, or empty
 * @param confirmed whether the user gave {@code --yes}
 * @param tables those that a data set has
 * @param successors for each patient whose record was merged into another, that other
 * @param stops the command's own doubts, which the site shows with its own
 * @param respelled the prefixes of the codes that earlier loads may have spelled otherwise
 * @param version for a data set, this also says by whose rules its rows were read
 */
public record LoadOrder(
    Kind kind,
    Mode mode,
    String insteadOf,
    boolean confirmed,
    PatientIds ids,
    List<String> tables,
    Map<String, String> successors,
    KeptRows kept,
    List<String> stops,
    List<String> respelled,
    int version) {
  public static final String MEDIA_TYPE = "application/x-halvern-load";

  /** Event files that only add. */
  public static final LoadOrder PLAIN =
      new LoadOrder(Kind.EVENTS, Mode.ADD, "", false, PatientIds.UNSAID, List.of(), Map.of());

  /**
   * That of a data set. Raise it with each release that reads some row otherwise, so that no site
   * judges rows by rules that it does not have.
   */
  public static final int VERSION = 3;

  /**
   * That of event files, and of a data set until release 0.6. The orders of releases 0.2 and 0.3
   * name none, and count as version 1.
   */
  public static final int SECOND_VERSION = 2;

  private static final String VERSION_FIELD = "version";
  private static final String RESPELLED_FIELD = "respelled";

  // Version 2 requires these two fields, which only the dealt loads of release 0.5 filled.
  private static final String UNUSED_LIST = "leftElsewhere";
  private static final String UNUSED_MAP = "apartSince";

  private static final int MAX_BYTES = 32 << 20;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  /** What the events come from. */
  public enum Kind {
    /** Event files, with ids and revisions of their own. */
    EVENTS,
    /** A data set whose rows have no lasting identity. Its ids are {@link RowIds}. */
    TABLES,
    /** A FHIR export, whose resources have versions. Its ids are {@link RowIds}. */
    RESOURCES
  }

  /** What becomes of the source's earlier events. */
  public enum Mode {
    UNSAID,
    ADD,
    REPLACE
  }

  /** Whether the load's patient ids are the network's pseudonyms, or the site's own. */
  public enum PatientIds {
    UNSAID,
    NETWORK,
    LOCAL
  }

  public LoadOrder {
    tables = List.copyOf(tables);
    successors = Map.copyOf(successors);
    stops = List.copyOf(stops);
    respelled = List.copyOf(respelled);
  }

  public static int versionFor(Kind kind) {
    return kind == Kind.EVENTS ? SECOND_VERSION : VERSION;
  }

  /** For a load with no kept rows, and no stops. */
  public LoadOrder(
      Kind kind,
      Mode mode,
      String insteadOf,
      boolean confirmed,
      PatientIds ids,
      List<String> tables,
      Map<String, String> successors) {
    this(
        kind,
        mode,
        insteadOf,
        confirmed,
        ids,
        tables,
        successors,
        KeptRows.NONE,
        List.of(),
        List.of(),
        versionFor(kind));
  }

  public LoadOrder with(PatientIds newIds) {
    return with(newIds, kept);
  }

  public LoadOrder with(KeptRows rows) {
    return with(ids, rows);
  }

  public LoadOrder with(Mode newMode) {
    return new LoadOrder(
        kind,
        newMode,
        insteadOf,
        confirmed,
        ids,
        tables,
        successors,
        kept,
        stops,
        respelled,
        version);
  }

  /** With these before its own. */
  public LoadOrder withStops(List<String> more) {
    List<String> all = Stream.concat(more.stream(), stops.stream()).toList();
    return new LoadOrder(
        kind, mode, insteadOf, confirmed, ids, tables, successors, kept, all, respelled, version);
  }

  private LoadOrder with(PatientIds newIds, KeptRows rows) {
    return new LoadOrder(
        kind,
        mode,
        insteadOf,
        confirmed,
        newIds,
        tables,
        successors,
        rows,
        stops,
        respelled,
        version);
  }

  public void writeTo(OutputStream out) throws IOException {
    ObjectNode order = JSON.valueToTree(this);
    if (version == SECOND_VERSION) {
      order.remove(RESPELLED_FIELD);
    }
    order.putArray(UNUSED_LIST);
    order.withObjectProperty("kept").putObject(UNUSED_MAP);
    byte[] json = JSON.writeValueAsBytes(order);
    new DataOutputStream(out).writeInt(json.length);
    out.write(json);
  }

  /** Reads bytes that it does not trust, and none past the order's end. */
  public static LoadOrder read(InputStream in) throws IOException {
    try {
      int length = new DataInputStream(in).readInt();
      if (length < 0 || length > MAX_BYTES) {
        throw new Refusal(
            Refusal.Kind.TOO_LARGE, "a load's order may take " + (MAX_BYTES >> 20) + " MiB");
      }
      if (JSON.readTree(in.readNBytes(length)) instanceof ObjectNode order && order.has("kind")) {
        int version = order.path(VERSION_FIELD).asInt(1);
        if (version != VERSION && version != SECOND_VERSION) {
          throw new Refusal(
              Refusal.Kind.BAD_INPUT,
              "this load's order has version %d, and the site reads version %d. Use the command of the site's release"
                  .formatted(version, VERSION));
        }
        if (order.get("kept") instanceof ObjectNode kept) {
          kept.remove(UNUSED_MAP);
        }
        if (version == SECOND_VERSION) {
          order.putArray(RESPELLED_FIELD);
        }
        return JSON.treeToValue(order.remove(List.of(UNUSED_LIST)), LoadOrder.class);
      }
    } catch (EOFException | JacksonException _) {
      // The cause may quote a patient.
    }
    throw new Refusal(Refusal.Kind.BAD_INPUT, "the load does not begin with a well-formed order");
  }

  /** Says nothing of patients, so that they cannot leak into a log. */
  @Override
  public String toString() {
    return "LoadOrder[" + kind + ", " + mode + "]";
  }
}
