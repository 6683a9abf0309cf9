package org.halvern.gateway.run;

import jdk.jfr.Category;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import jdk.jfr.Timespan;

/** One part's merge, with its rounds, for a flight recording. */
@Name("halvern.Merge")
@Category("Halvern")
@StackTrace(false)
final class MergeEvent extends Event {
  int query;
  int part;
  @Timespan long guessedCost;
  @Timespan long coreTime;
  @Timespan long waitedForCores;
}
