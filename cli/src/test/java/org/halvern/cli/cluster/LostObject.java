package org.halvern.cli.cluster;

/** Throws a NullPointerException on a JVM with JDK-8394840, although nothing here can be null. */
class LostObject {
  static final class Moment {
    long time;
  }

  static boolean late;
  static int lateCalls;

  static long timeOf(Moment moment) {
    if (late) { // Compiled code leaves this branch out, and must rebuild its objects to take it.
      lateCalls++;
    }
    return moment.time;
  }

  static long sum(boolean fromStart) {
    Moment start = new Moment();
    Moment end = new Moment();
    return timeOf(fromStart ? start : end) + start.time + end.time;
  }

  public static void main(String[] args) {
    for (int i = 0; i < 50_000; i++) {
      sum(i % 2 == 0);
    }
    late = true;
    System.out.println(sum(true));
  }
}
