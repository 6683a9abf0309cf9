package org.halvern.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.halvern.client.HalvernClient;
import org.halvern.synthetic.SyntheticData;

/**
 * The cluster under test.
 *
 * @param folder where its {@link Manifest} is kept
 * @param cpuMillis reads the CPU time so far of each node that answers
 */
public record Target(
    HalvernClient client,
    Path folder,
    Manifest manifest,
    SyntheticData data,
    Supplier<Map<NodeLife, Long>> cpuMillis) {

  private static final Duration BACKGROUND_SAMPLE = Duration.ofSeconds(3);

  /** One life of a node. */
  public record NodeLife(String role, String node, long pid) {}

  /** Measures the nodes' CPU time from its creation on. */
  public final class CpuMeter {
    private final Map<NodeLife, Long> atStart = cpuMillis.get();
    private final long startNanos = System.nanoTime();

    /** A process that has since ended is left out, and one that has since begun counts whole. */
    public Cpu read() {
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      Map<NodeLife, Long> now = cpuMillis.get();
      Map<String, Long> byRole = new TreeMap<>();
      now.forEach(
          (process, millis) ->
              byRole.merge(process.role(), millis - atStart.getOrDefault(process, 0L), Long::sum));
      return new Cpu(byRole, seconds, now.keySet().equals(atStart.keySet()));
    }
  }

  /**
   * CPU time over all nodes.
   *
   * @param whole false if processes came or went, which makes it inexact
   */
  public record Cpu(Map<String, Long> millisByRole, double elapsedSeconds, boolean whole) {
    public long millis() {
      return millisByRole.values().stream().mapToLong(Long::longValue).sum();
    }

    public double cores() {
      return millis() / 1000.0 / elapsedSeconds;
    }
  }

  /** What the nodes use over a few seconds in which the caller asks nothing. */
  public Cpu backgroundCpu() throws InterruptedException {
    CpuMeter meter = new CpuMeter();
    Thread.sleep(BACKGROUND_SAMPLE);
    return meter.read();
  }

  public CpuMeter startCpuMeter() {
    return new CpuMeter();
  }
}
