package org.halvern.storage;

/** The site's patients, by name and by local number. Safe for many threads. */
public final class PatientTable {
  public static final int ABSENT = -1;

  /** Records a pair. Repeats are harmless, and numbers may arrive in any order. */
  public void register(String name, int number) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** The local number, or {@link #ABSENT}. */
  public int numberOf(String name) {
    throw new UnsupportedOperationException("not built yet");
  }

  public String nameOf(int number) {
    throw new UnsupportedOperationException("not built yet");
  }

  public int size() {
    throw new UnsupportedOperationException("not built yet");
  }
}
