package org.halvern.site.query;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.halvern.match.wire.Workers;
import org.halvern.node.rpc.RpcCall;
import org.halvern.node.summaries.SiteCalls;

/**
 * Tells gateways that their calls are being worked on, so that a replica with too much to do is not
 * taken for one that has stalled.
 */
final class WorkingCalls {
  /** Well within the time after which a gateway takes a call to be stuck. */
  static final Duration INTERVAL = Duration.ofMillis(200);

  /** A thread that has had this much of a core between two reports is at work. */
  private static final long WORK_NANOS = 1_000_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Whether each was already here at the last report. */
  private final Map<RpcCall, Boolean> calls = new ConcurrentHashMap<>();

  /** The threads that have worked on calls, with the core time that each had at the last report. */
  private final Map<Thread, Long> coreNanos = new ConcurrentHashMap<>();

  private volatile boolean progressed;

  /** On the call's own thread. */
  void add(RpcCall call) {
    watchThisThread();
    calls.put(call, false);
  }

  /** The same workers, whose use of a core is a sign of work whatever loop they are in. */
  Workers watching(Workers workers) {
    return (count, task) ->
        workers.run(
            count,
            number -> {
              watchThisThread();
              task.accept(number);
            });
  }

  private void watchThisThread() {
    if (!coreNanos.containsKey(Thread.currentThread())) {
      coreNanos.put(Thread.currentThread(), coreNanosOf(Thread.currentThread()));
    }
  }

  /** Always -1 for a thread that has ended, or that has no such clock. */
  private static long coreNanosOf(Thread thread) {
    return THREADS.isThreadCpuTimeSupported() ? THREADS.getThreadCpuTime(thread.threadId()) : -1;
  }

  /** One that hangs on a disk or a lock has none. */
  private boolean someThreadHadACore() {
    coreNanos.keySet().removeIf(thread -> !thread.isAlive());
    boolean any = false;
    for (Map.Entry<Thread, Long> thread : coreNanos.entrySet()) {
      long now = coreNanosOf(thread.getKey());
      any |= now - thread.setValue(now) >= WORK_NANOS;
    }
    return any;
  }

  void remove(RpcCall call) {
    calls.remove(call);
  }

  /** Asking is a sign of work too, for threads that get little of a crowded machine. */
  boolean isCancelled(RpcCall call) {
    if (!progressed) {
      progressed = true;
    }
    return call.isCancelled();
  }

  void report() {
    if (someThreadHadACore() || progressed) {
      progressed = false;
      for (RpcCall call : List.copyOf(calls.keySet())) {
        if (Boolean.TRUE.equals(calls.replace(call, true))) {
          call.note(SiteCalls.offer(0));
        }
      }
    }
  }
}
