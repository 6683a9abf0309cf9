package org.halvern.storage;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.halvern.model.HeapShare;
import org.halvern.model.Refusal;
import org.halvern.storage.segment.Segment;

/**
 * How much of a machine's memory a store may fill. Its timelines and id locators cannot be paged
 * out, so without a limit a large load would end with the process being killed. Its patients are on
 * the heap, of which they likewise have a share.
 *
 * @param availableBytes what this process and all others have left of the machine's memory
 */
public record MemoryLimit(long machineBytes, long heapBytes, LongSupplier availableBytes) {
  private static final double STORE_SHARE = 0.6;
  private static final double MERGE_SHARE = 0.1;
  private static final double COPIES_SHARE = 0.125;
  private static final double TIMELINE_BYTES_PER_EVENT = 6.1;
  private static final double LOCATOR_BYTES_PER_ROW = 2.5;

  /** As measured on whole machines: everything that is outside the heaps. */
  private static final double RESIDENT_BYTES_PER_EVENT = 13.4;

  /** Kept free for building segments, and for heaps that have yet to grow. */
  private static final double RESERVE_SHARE = 0.05;

  private static final long MAX_RESERVE_BYTES = 1 << 30;

  /** With the heap of this process, on a machine that nothing else uses. */
  public MemoryLimit(long machineBytes) {
    this(machineBytes, HeapShare.WHOLE.bytes(), () -> Long.MAX_VALUE);
  }

  /** In a container, the container's. */
  public static MemoryLimit ofThisMachine() {
    return new MemoryLimit(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        HeapShare.WHOLE.bytes(),
        new AvailableMemory(Path.of("/")));
  }

  /**
   * How many events without tags would take the segment's memory. The limits count in those, and
   * one of OMOP takes nearly two.
   */
  public static long inPlainEvents(Segment segment) {
    double timelineBytes = segment.queryBytes - segment.rowTimes.bytes;
    double bytes = timelineBytes + LOCATOR_BYTES_PER_ROW * segment.rows;
    return Math.max(
        segment.rows, Math.round(bytes / (TIMELINE_BYTES_PER_EVENT + LOCATOR_BYTES_PER_ROW)));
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

  /** Whether the machine, which other replicas may share, can still take so many events. */
  public boolean machineHasRoom(long newEvents) {
    double reserve = Math.min(RESERVE_SHARE * machineBytes, MAX_RESERVE_BYTES);
    return RESIDENT_BYTES_PER_EVENT * newEvents + reserve <= availableBytes.getAsLong();
  }

  /** The part of their share of the heap that a site's notes of corrections take. */
  public double fullnessByNotes(long notesBytes) {
    return (double) notesBytes / HeapShare.NOTES.of(heapBytes);
  }

  /** The part of the patients' share of the heap that is taken, once so many bytes are added. */
  public double fullness(PatientTable patients, long newBytes) {
    double apart =
        (double) Math.min(patients.erasedBytes(), HeapShare.ERASED_PATIENTS.of(heapBytes));
    return (patients.heapBytes() - apart + newBytes) / HeapShare.PATIENTS.of(heapBytes);
  }

  /** Refuses a load whose new patients take this much, if they would not fit. */
  public void requireRoomForPatients(PatientTable patients, long newBytes) {
    if (fullness(patients, newBytes) > 1) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          ("the site's patients would take more than %d MiB of this replica's heap of %d MiB;"
                  + " give its replicas a larger heap in cluster.yaml")
              .formatted(HeapShare.PATIENTS.of(heapBytes) >> 20, heapBytes >> 20));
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
