package org.halvern.formats.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.halvern.formats.dataset.Entry.Joint;
import org.halvern.formats.dataset.History.Outcome;
import org.halvern.formats.kept.KeptRow;
import org.halvern.formats.kept.RowStore;
import org.halvern.formats.source.RowIds;
import org.halvern.model.Event;

/**
 * Lets a correction follow a discharge to another FHIR Encounter. A stay's first Encounter gives
 * the discharge and its last dates it, so the id changes when stays are joined or parted. The ids
 * are kept under the Encounter that dates it, where no merge of patients moves them.
 */
public final class CarriedDischarges {
  private static final String TABLE = "discharge";

  /**
   * @param ids its own, and then those that other Encounters gave it
   */
  private record Given(long time, String ids) {
    static Given in(KeptRow row) {
      ByteBuffer body = ByteBuffer.wrap(row.body());
      return new Given(body.getLong(), UTF_8.decode(body).toString());
    }

    KeptRow row() {
      byte[] text = ids.getBytes(UTF_8);
      ByteBuffer body = ByteBuffer.allocate(Long.BYTES + text.length).putLong(time).put(text);
      return new KeptRow(TABLE, "", List.of(), body.array());
    }
  }

  private final RowStore store;

  private CarriedDischarges(RowStore store) {
    this.store = store;
  }

  public static void follow(Intake intake) {
    intake.afterSettling(new CarriedDischarges(intake.kept())::carry);
  }

  /** Whether the row is one in which this keeps ids. */
  public static boolean isOwn(KeptRow row) {
    return row.table().equals(TABLE);
  }

  private List<Outcome> carry(List<Outcome> outcomes) throws IOException {
    List<Outcome> carried = new ArrayList<>(outcomes.size());
    for (Outcome row : outcomes) {
      carried.add(row.entry().joints.isEmpty() || row.entry().version == null ? row : carry(row));
    }
    return carried;
  }

  private Outcome carry(Outcome row) throws IOException {
    List<Joint> stays =
        row.entry().joints.stream().filter(one -> one.code().equals(Codes.DISCHARGE)).toList();
    List<Event> discharges =
        row.events().stream().filter(one -> one.code().equals(Codes.DISCHARGE)).toList();
    if (stays.size() != 1 || discharges.size() != 1) {
      return row;
    }
    Event discharge = discharges.getFirst();
    String ids = idsOf(discharge, stays.getFirst());
    Entry dating = stays.getFirst().dating();
    if (dating.version != null) {
      store.keep(ownerOf(dating), List.of(new Given(discharge.time(), ids).row()));
    }
    return row.withIds(id -> id.equals(discharge.id()) ? RowIds.withPrevious(id, ids) : id);
  }

  private String idsOf(Event discharge, Joint stay) throws IOException {
    String own = RowIds.own(discharge.id());
    String ids = own;
    for (Entry visit : stay.rows()) {
      for (KeptRow kept : store.before(ownerOf(visit))) {
        Given last = Given.in(kept);
        // Of two visits that end together, either may date it.
        if (visit.equals(stay.dating()) || last.time == discharge.time()) {
          for (String former : RowIds.namesIn(last.ids)) {
            boolean isOfOther = !RowIds.resourceOf(former).equals(RowIds.resourceOf(own));
            ids = isOfOther ? RowIds.withPrevious(ids, former) : ids;
          }
        }
      }
    }
    return ids;
  }

  private static String ownerOf(Entry visit) {
    return ownerOf(visit.table, visit.rowKey);
  }

  /** Of the row for the discharge that this resource dates. */
  public static String ownerOf(String type, String id) {
    return RowStore.shared(TABLE + " " + RowIds.ofResource(type, id, 0));
  }
}
