package org.halvern.storage.state;

/**
 * What compaction may forget.
 *
 * @param horizon the oldest position that can still be viewed
 * @param unsure parts that some readable version lists as waiting, or may yet
 */
public record Retention(long horizon, Stamps unsure, Stamps withdrawn) {
  /** Whether every readable version that sees a birth sees this kill too. */
  public boolean isFinal(long kill, long born) {
    return kill <= Math.max(horizon, born) && isPlain(kill);
  }

  /** The birth to record: 0, which packs into no bits, once every readable version sees it. */
  public long simplify(long born) {
    return born <= horizon && isPlain(born) ? 0 : born;
  }

  private boolean isPlain(long stamp) {
    return !unsure.contains(stamp) && !withdrawn.contains(stamp);
  }
}
