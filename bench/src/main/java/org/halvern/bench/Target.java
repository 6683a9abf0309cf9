package org.halvern.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import org.halvern.client.HalvernClient;

/**
 * The cluster under test.
 *
 * @param folder where its {@link Manifest} is kept
 * @param cpuMillis reads the CPU time so far of each node that answers, by a name for its process
 */
public record Target(
    HalvernClient client, Path folder, Manifest manifest, Supplier<Map<String, Long>> cpuMillis) {

  private static final Duration BACKGROUND_SAMPLE = Duration.ofSeconds(3);

  /** Measures the nodes' CPU time from its creation on. */
  public final class CpuMeter {
    private final Map<String, Long> atStart = cpuMillis.get();
    private final long startNanos = System.nanoTime();

    /** A process that has since ended is left out, and one that has since begun counts whole. */
    public Cpu read() {
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      Map<String, Long> now = cpuMillis.get();
      long millis =
          now.entrySet().stream()
              .mapToLong(node -> node.getValue() - atStart.getOrDefault(node.getKey(), 0L))
              .sum();
      return new Cpu(millis, seconds, now.keySet().equals(atStart.keySet()));
    }
  }

  /**
   * CPU time over all nodes.
   *
   * @param whole false if processes came or went, which makes it inexact
   */
  public record Cpu(long millis, double elapsedSeconds, boolean whole) {
    public double cores() {
      return millis / 1000.0 / elapsedSeconds;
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
