package org.halvern.site.state;

/** What a store keeps for queries, as the owner of the heap sees it. */
public interface StoreCache {
  /** Holds the selections to so much heap, or to the quarter that running queries need. */
  void limitCacheTo(long bytes);

  /** A running call keeps what it has, and the next works it out again. */
  void clearCache();
}
