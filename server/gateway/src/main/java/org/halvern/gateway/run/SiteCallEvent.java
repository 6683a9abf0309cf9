package org.halvern.gateway.run;

import jdk.jfr.Category;
import jdk.jfr.DataAmount;
import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import jdk.jfr.Timespan;
import org.halvern.node.summaries.SummaryReply;

/** One answered call, for a flight recording. It says nothing of the query or of any patient. */
@Name("halvern.SiteCall")
@Category("Halvern")
@StackTrace(false)
final class SiteCallEvent extends Event {
  @Description("The same for all calls of one query, at every gateway")
  int query;

  int part;
  int round;
  boolean heavy;
  String replica = "";
  @DataAmount int requestBytes;
  @DataAmount int replyBytes;

  @Description("From the offer of a large reply until the gateway asked for it")
  @Timespan
  long offerWaited;

  @Description("From the call's start at the replica until the reply was ready")
  @Timespan(Timespan.MICROSECONDS)
  long held;

  @Description("Of that, until it had opened the version")
  @Timespan(Timespan.MICROSECONDS)
  long opening;

  @Description("Of that, what an idle machine would have taken after opening")
  @Timespan(Timespan.MICROSECONDS)
  long least;

  @Timespan(Timespan.MICROSECONDS)
  long coreTime;

  /** Times the wait from now until the consent is given. */
  Runnable timed(Runnable consent) {
    long offered = System.nanoTime();
    return () -> {
      offerWaited = System.nanoTime() - offered;
      consent.run();
    };
  }

  void commit(SummaryReply reply) {
    replyBytes = reply.getReply().size();
    held = reply.getHeldMicros();
    opening = reply.getOpeningMicros();
    least = reply.getLeastMicros();
    coreTime = reply.getSpentMicros();
    commit();
  }
}
