package org.halvern.model;

/** Texts in the order of their UTF-8 bytes. Equal ones are neighbours. */
public interface SortedTexts {
  int size();

  byte[] utf8(int place);

  /** Of the text at that place with the other. */
  int compare(int place, byte[] other);

  /** The first place, from one on, whose text is not below the other. Near places cost least. */
  default int firstFrom(int from, byte[] other) {
    int low = from;
    int high = from;
    for (int step = 1; high < size() && compare(high, other) < 0; step *= 4) {
      low = high + 1;
      high = (int) Math.min(size(), (long) high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, other) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
