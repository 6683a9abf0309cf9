package org.halvern.cli.common;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/**
 * A progress bar on standard error, which appears only once the work has proved long. Off a
 * terminal it is a line every ten seconds. Thread-safe.
 */
public final class ProgressDisplay implements AutoCloseable {
  /** A total that is not known. */
  public static final long UNKNOWN = -1;

  /** Set by the launcher, since Java cannot ask this of standard error. */
  private static final boolean TERMINAL = Boolean.getBoolean("halvern.terminal");

  private static final Duration PERIOD = Duration.ofMillis(TERMINAL ? 400 : 10_000);
  private static final int WIDTH = 79;

  private final LongAdder done = new LongAdder();
  private final Thread drawer;
  private String shown = "";

  private ProgressDisplay(
      PrintWriter err, String task, long total, Consumer<ProgressBarBuilder> unit) {
    drawer = Thread.ofPlatform().daemon().unstarted(() -> paint(err, task, total, unit));
    drawer.start();
  }

  /** Counts things, such as nodes or events. */
  public static ProgressDisplay of(PrintWriter err, String task, long total) {
    return new ProgressDisplay(err, task, total, _ -> {});
  }

  public static ProgressDisplay ofBytes(PrintWriter err, String task, long totalBytes) {
    return new ProgressDisplay(err, task, totalBytes, bar -> bar.setUnit(" MB", 1_000_000));
  }

  /** Adds to what is done; a negative amount takes back work that must be repeated. */
  public void add(long amount) {
    done.add(amount);
  }

  private void paint(PrintWriter err, String task, long total, Consumer<ProgressBarBuilder> unit) {
    ProgressBar bar = null;
    try {
      Thread.sleep(PERIOD);
      ProgressBarBuilder builder =
          new ProgressBarBuilder()
              .setTaskName(task)
              .setInitialMax(total)
              .startsFrom(0, PERIOD)
              .setStyle(ProgressBarStyle.ASCII)
              .continuousUpdate()
              .setUpdateIntervalMillis((int) PERIOD.toMillis())
              .setConsumer(new DelegatingProgressBarConsumer(line -> show(line, err), WIDTH));
      unit.accept(builder);
      bar = builder.build();
      while (true) {
        bar.stepTo(done.sum());
        Thread.sleep(100);
      }
    } catch (InterruptedException closed) {
      if (bar != null) {
        bar.stepTo(done.sum()).close();
        err.append(TERMINAL ? "\n" : "").flush();
      }
    }
  }

  private synchronized void show(String line, PrintWriter err) {
    if (!line.equals(shown)) {
      err.append(TERMINAL ? "\r" + line : line + System.lineSeparator()).flush();
    }
    shown = line;
  }

  @Override
  public void close() {
    drawer.interrupt();
    Uninterruptibles.joinUninterruptibly(drawer);
  }
}
