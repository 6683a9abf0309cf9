package org.halvern.cli.common;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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
  private volatile LongSupplier doneElsewhere = () -> 0;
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

  /** For steps that mean nothing to the user, which it shows as hundredths. */
  public static ProgressDisplay ofShare(PrintWriter err, String task, long steps) {
    return new ProgressDisplay(err, task, steps, bar -> bar.setUnit("", Math.max(1, steps / 100)));
  }

  public static ProgressDisplay ofBytes(PrintWriter err, String task, long totalBytes) {
    return new ProgressDisplay(err, task, totalBytes, bar -> bar.setUnit(" MB", 1_000_000));
  }

  /** Adds to what is done; a negative amount takes back work that must be repeated. */
  public void add(long amount) {
    done.add(amount);
  }

  /** Adds what others have done. It is asked only while the bar shows. */
  public void follow(LongSupplier amount) {
    doneElsewhere = amount;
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
        bar.stepTo(done.sum() + doneElsewhere.getAsLong());
        Thread.sleep(PERIOD.dividedBy(4));
      }
    } catch (InterruptedException closed) {
      if (bar != null) {
        bar.stepTo(done.sum() + doneElsewhere.getAsLong()).close();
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
