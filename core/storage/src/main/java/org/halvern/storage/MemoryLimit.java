package org.halvern.storage;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.halvern.model.Refusal;

/**
 * How much of a machine's memory a store may fill. Its timelines and id locators cannot be paged
 * out, so without a limit a large load would end with the process being killed.
 */
public record MemoryLimit(long machineBytes) {
  private static final double STORE_SHARE = 0.6;
  private static final double MERGE_SHARE = 0.1;
  private static final double COPIES_SHARE = 0.125;
  private static final double TIMELINE_BYTES_PER_EVENT = 6.1;
  private static final double LOCATOR_BYTES_PER_ROW = 2.5;

  /** In a container, the container's. */
  public static MemoryLimit ofThisMachine() {
    return new MemoryLimit(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  public boolean hasRoom(StoreStats stored, long newEvents) {
    return fullness(stored, newEvents) <= 1;
  }

  /** The part of the store's share that is taken, once so many events are added. */
  public double fullness(StoreStats stored, long newEvents) {
    double bytes =
        stored.queryBytes()
            + TIMELINE_BYTES_PER_EVENT * newEvents
            + LOCATOR_BYTES_PER_ROW * (stored.rows() + newEvents);
    return bytes / (STORE_SHARE * machineBytes);
  }

  /** Refuses a load with this many new events, if they would not fit. */
  public void requireRoom(StoreStats stored, long newEvents) {
    if (!hasRoom(stored, newEvents)) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          ("the site's events would take more than %d MiB of this replica's %d MiB of memory;"
                  + " give its replicas larger machines")
              .formatted((long) (STORE_SHARE * machineBytes) >> 20, machineBytes >> 20));
    }
  }

  /**
   * The bytes that {@link org.halvern.storage.read.RowTimes} may take, which are part of the
   * store's share.
   */
  public long forCopies() {
    return (long) (COPIES_SHARE * machineBytes);
  }

  /** A merge holds the timelines of its inputs and of its outputs until it ends. */
  public boolean allowsMerging(long queryBytes) {
    return queryBytes <= MERGE_SHARE * machineBytes;
  }
}
