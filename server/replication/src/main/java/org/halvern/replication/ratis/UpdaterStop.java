package org.halvern.replication.ratis;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * To close, Ratis 3.3.0 waits until its updater has read every committed entry. If a failed write
 * has closed the log meanwhile, the updater never gets there, and spins for good. A member that is
 * closing applies nothing more, so its updater is told to stop where it is.
 */
final class UpdaterStop {
  private UpdaterStop() {}

  /** Ratis offers no handle but its private fields. */
  @SuppressWarnings("unchecked")
  static void order(RaftServer.Division division) {
    Object updater = ((Supplier<?>) field(field(division, "state"), "stateMachineUpdater")).get();
    ((AtomicReference<Long>) field(updater, "stopIndex")).set(RaftLog.INVALID_LOG_INDEX);
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no field " + name, e);
    }
  }
}
