package org.halvern.replication.faults;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Counts the file calls in a folder by their place in the code, and fails those of a fault. */
public final class FailingDisk implements AutoCloseable {
  /**
   * @param place one of {@link #places}
   * @param spared how often that call succeeds first
   * @param length how many calls fail in a row, whatever their places
   */
  public record Fault(String place, int spared, int length) {
    public static final Fault NONE = new Fault("", 0, 0);
  }

  /** These act for many callers, each of which makes another place. */
  private static final Pattern HELPERS =
      Pattern.compile(
          ".*\\.(Disk|Fsync|Draft|ClusterDirectory|Checksums|LogSegmentFile|ratis\\.util\\.\\w+)(\\$.*)?");

  private static final Pattern OTHERS =
      Pattern.compile("(java|sun|jdk|com\\.google|org\\.halvern\\.replication\\.faults)\\..*");
  private static final Pattern TESTS = Pattern.compile(".*\\.(Test\\w+|\\w+Test|Mishaps|Story)");

  private static final Map<String, FailingDisk> BY_FOLDER = new ConcurrentHashMap<>();

  /** A call that names a file within an open folder follows one that named the folder. */
  private static final ThreadLocal<@Nullable FailingDisk> LAST = new ThreadLocal<>();

  private final String folder;
  private final Fault fault;
  private final Multiset<String> places = ConcurrentHashMultiset.create();
  private final LostWrites lostWrites;
  private volatile boolean armed;
  private int failed;

  /**
   * @param scratch an empty folder on the same file system
   */
  public FailingDisk(Path folder, Fault fault, Path scratch) {
    this.folder = folder + "/";
    this.fault = fault;
    this.lostWrites = new LostWrites(scratch);
    BY_FOLDER.put(this.folder, this);
  }

  /** Once for a JVM. */
  public static void install(Path scratch) throws IOException {
    FileCalls.intercept(FailingDisk::intercept, scratch);
  }

  /** Calls are counted and failed only while it is armed. */
  public void arm(boolean armed) {
    this.armed = armed;
  }

  public Multiset<String> places() {
    return places;
  }

  public synchronized boolean hasFailed() {
    return failed > 0;
  }

  /** Loses what failed syncs did not write. Nothing may be running on the folder. */
  public void cutPower() throws IOException {
    lostWrites.lose();
  }

  @Override
  public void close() {
    BY_FOLDER.remove(folder);
  }

  private static boolean intercept(String call, Object[] arguments) {
    String path = arguments[0].toString();
    if (path.startsWith("/")) {
      LAST.remove();
      for (Map.Entry<String, FailingDisk> disk : BY_FOLDER.entrySet()) {
        if (path.startsWith(disk.getKey())) {
          LAST.set(disk.getValue());
        }
      }
    }
    FailingDisk disk = LAST.get();
    return disk != null && disk.fails(call, arguments);
  }

  private boolean fails(String call, Object[] arguments) {
    if (LostWrites.isAtWork()) {
      return false;
    }
    String place = armed ? placeOf(call) : "";
    boolean fails = !place.isEmpty() && strikes(place);
    lostWrites.note(call, arguments, fails);
    return fails;
  }

  private synchronized boolean strikes(String place) {
    boolean begins = places.add(place, 1) == fault.spared() && place.equals(fault.place());
    boolean fails = (begins || failed > 0) && failed < fault.length();
    failed += fails ? 1 : 0;
    return fails;
  }

  /** The call and its callers, up to the first that is no helper; empty for a test's own call. */
  private static String placeOf(String call) {
    List<String> place = new ArrayList<>(List.of(call));
    for (StackTraceElement frame : new Throwable().getStackTrace()) {
      String type = frame.getClassName();
      if (TESTS.matcher(type).matches()) {
        break;
      } else if (!OTHERS.matcher(type).matches()) {
        place.add(frame.getFileName() + ":" + frame.getLineNumber());
        if (!HELPERS.matcher(type).matches()) {
          return String.join(" < ", place);
        }
      }
    }
    return "";
  }
}
