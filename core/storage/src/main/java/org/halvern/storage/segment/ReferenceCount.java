package org.halvern.storage.segment;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the users of something that its last user frees. Whoever made it is the first. */
public final class ReferenceCount {
  private final AtomicInteger count = new AtomicInteger(1);

  /** Adds a user, unless the last one has already gone. */
  public boolean tryAdd() {
    return count.getAndUpdate(users -> users == 0 ? 0 : users + 1) > 0;
  }

  /** Removes a user, and says whether it was the last. */
  public boolean remove() {
    return count.decrementAndGet() == 0;
  }
}
