package org.halvern.storage;

/** Is given all live events of one code, in no set order, and then those of the next. */
public interface CodeVisitor {
  void event(int patient, long time);

  /** Names the code of the events since the last call. There may have been none. */
  void endCode(String code);
}
