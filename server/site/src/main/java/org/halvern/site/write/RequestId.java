package org.halvern.site.write;

/** What all copies of one write or load share: a hash of its key, or else of its content. */
@FunctionalInterface
public interface RequestId {
  /** Never 0. It may read a load to its end, so it is asked for only once the events are read. */
  long number();
}
