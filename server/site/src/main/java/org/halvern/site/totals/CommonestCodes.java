package org.halvern.site.totals;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.halvern.node.summaries.StoredCodes;
import org.halvern.node.summaries.Totals;
import org.halvern.node.summaries.TotalsCall;
import org.halvern.storage.CodeUsage;
import org.halvern.storage.StoreView;

/** Keeps as many codes as fit in some memory, giving up those with the fewest patients. */
final class CommonestCodes {
  private static final Comparator<StoredCodes.Code> RAREST_FIRST =
      Comparator.comparingLong(StoredCodes.Code::getPatients)
          .thenComparingLong(StoredCodes.Code::getEvents);

  private final Queue<StoredCodes.Code> kept = new PriorityQueue<>(RAREST_FIRST);
  private long freeBytes;
  private long unlistedPatients;
  private long events;

  CommonestCodes(long heapBytes) {
    this.freeBytes = heapBytes;
  }

  void addAll(StoreView view) {
    if (!view.forEachCode(this::add)) {
      unlistedPatients = Integer.MAX_VALUE;
    }
  }

  private void add(CodeUsage usage) {
    events += usage.events();

    StoredCodes.Code code =
        StoredCodes.Code.newBuilder()
            .setCode(usage.code())
            .putAllPatientsByUnit(usage.patientsByUnit())
            .setEvents(usage.events())
            .setPatients(usage.patients())
            .build();
    if (unlistedPatients > 0
        && !kept.isEmpty()
        && RAREST_FIRST.compare(code, kept.element()) <= 0) {
      unlistedPatients += code.getPatients();
      return;
    }
    kept.add(code);
    freeBytes -= TotalsCall.heapBytes(code);
    while (freeBytes < 0) {
      StoredCodes.Code rarest = kept.remove();
      freeBytes += TotalsCall.heapBytes(rarest);
      unlistedPatients += rarest.getPatients();
    }
  }

  Totals.Builder totals() {
    StoredCodes codes =
        StoredCodes.newBuilder()
            .addAllCodes(kept.stream().sorted(RAREST_FIRST.reversed()).toList())
            .build();
    return Totals.newBuilder()
        .setCodes(codes.toByteString())
        .setEvents(events)
        .setCodeCount(kept.size())
        .setUnlistedPatients(unlistedPatients);
  }
}
