package org.halvern.site.source;

import java.util.Set;
import org.halvern.formats.source.LoadOrder;
import org.halvern.formats.source.LoadOrder.Mode;
import org.halvern.formats.source.LoadOrder.PatientIds;
import org.halvern.formats.source.SourceNames;
import org.halvern.model.Event;
import org.halvern.model.Refusal;
import org.halvern.site.proto.PatientIdsChoice;
import org.halvern.site.proto.Source;
import org.halvern.site.proto.SourceChange;

/**
 * An order for a source, as that source stood.
 *
 * @param name empty for events that only add, and keep whatever source they name
 * @param seemsRepeated whether such events begin with one that is stored
 */
public record LoadRequest(
    String site, String name, Source source, LoadOrder order, boolean seemsRepeated) {

  public LoadRequest {
    if (!order.insteadOf().isEmpty() && SourceNames.check(order.insteadOf()).equals(name)) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, "--instead-of names the load's own source; give --replace");
    }
    if (changesIds(source, order) && order.mode() != Mode.REPLACE) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT,
          "the source %s was loaded with --ids %s; to change that, load all of it with --replace"
              .formatted(name, isLocal(source.getIds()) ? "local" : "network"));
    }
  }

  public static LoadRequest plain(String site, boolean seemsRepeated) {
    return new LoadRequest(site, "", Source.getDefaultInstance(), LoadOrder.PLAIN, seemsRepeated);
  }

  /** The source's remembered choice, as an order spells it. */
  public static PatientIds idsOf(Source source) {
    return switch (source.getIds()) {
      case PATIENT_IDS_NETWORK -> PatientIds.NETWORK;
      case PATIENT_IDS_LOCAL -> PatientIds.LOCAL;
      case PATIENT_IDS_UNSAID, UNRECOGNIZED -> PatientIds.UNSAID;
    };
  }

  /** What the load will do to its sources. */
  public SourceChange.Builder change() {
    var change =
        SourceChange.newBuilder()
            .setSource(name)
            .setGeneration(source.getGeneration())
            .setIds(ids())
            .setBesideLegacy(order.mode() == Mode.ADD || source.getBesideLegacy());
    return order.insteadOf().isEmpty() ? change : change.addEmptied(order.insteadOf());
  }

  boolean isDataSet() {
    return order.kind() != LoadOrder.Kind.EVENTS;
  }

  /** Whether it is a data set whose rows join those of earlier loads, in the same tables. */
  boolean addsToDataSet() {
    return isDataSet() && !replaces() && source.getGeneration() > source.getEmptiedAt();
  }

  /** Whether it adds new events, or is the first load of a data set's source. */
  boolean isFreshAmong(Set<String> storedSources) {
    return name.isEmpty()
        ? !seemsRepeated
        : isDataSet() && source.getGeneration() == 0 && !storedSources.contains(name);
  }

  boolean replaces() {
    return order.mode() == Mode.REPLACE;
  }

  boolean replaces(String table) {
    return replaces() && order.tables().contains(table);
  }

  /** Whether a replace covers the source's other tables too, whose patients would be misnamed. */
  boolean coversEveryTable() {
    return !isDataSet() || changesIds(source, order);
  }

  /** The name under which the site stores a patient of the load. */
  String patient(String id) {
    return isLocal(ids()) ? new LocalIds(site).nameOf(id) : id;
  }

  /** The id by which the load would name a stored patient of its source. */
  String idOf(String patient) {
    return isLocal(ids()) ? new LocalIds(site).idOf(patient) : patient;
  }

  /** Whether the load may replace a stored row. A data set's rows are never past revision 1. */
  boolean owns(Event stored) {
    return !name.isEmpty()
        && stored.details().source().equals(name)
        && (!isDataSet() || stored.revision() == 1);
  }

  private PatientIdsChoice ids() {
    return switch (order.ids()) {
      case UNSAID -> source.getIds();
      case NETWORK -> PatientIdsChoice.PATIENT_IDS_NETWORK;
      case LOCAL -> PatientIdsChoice.PATIENT_IDS_LOCAL;
    };
  }

  private static boolean changesIds(Source source, LoadOrder order) {
    boolean holdsRows = source.getGeneration() > source.getEmptiedAt();
    return holdsRows
        && order.ids() != PatientIds.UNSAID
        && (order.ids() == PatientIds.LOCAL) != isLocal(source.getIds());
  }

  private static boolean isLocal(PatientIdsChoice ids) {
    return ids == PatientIdsChoice.PATIENT_IDS_LOCAL;
  }
}
