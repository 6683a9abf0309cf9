package org.halvern.storage;

/** Is given all live events of one code, in no set order, then their code, and so on. */
public interface CodeVisitor {
  void event(int patient, long time);

  void endCode(CodeUsage code);
}
