package org.halvern.site;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.halvern.model.Refusal;
import org.halvern.node.NodeStatus;
import org.halvern.replication.Replica;
import org.halvern.replication.ReplicaStatus;
import org.halvern.site.state.Contents;
import org.halvern.site.state.SiteState;
import org.halvern.site.write.DiskSpace;
import org.halvern.site.write.Reporter;
import org.halvern.storage.StoreStats;

/** What a site replica tells its operator, in its status and its metrics. */
record SiteStatus(Replica replica, SiteState state, Reporter reporter, DiskSpace disk) {
  NodeStatus get() {
    ReplicaStatus member = replica.status();
    List<String> problems = new ArrayList<>();
    disk.problem().ifPresent(problems::add);
    if (member.leader()) {
      reporter.problem().ifPresent(problems::add);
    }
    Map<String, Object> details = new LinkedHashMap<>();
    contents().ifPresent(contents -> describe(contents, details));
    return member.toNodeStatus(problems, details);
  }

  void addGaugesTo(MeterRegistry metrics) {
    gauge(metrics, "position", contents -> contents.progress().position());
    gauge(metrics, "patients", contents -> contents.store().patients().size());
    gauge(metrics, "rows", contents -> contents.store().stats().rows());
    gauge(metrics, "segments", contents -> contents.store().stats().segments());
    gauge(metrics, "disk.bytes", contents -> contents.store().stats().diskBytes());
    gauge(metrics, "unsettled.parts", contents -> contents.progress().unsettledParts().size());
  }

  private static void describe(Contents contents, Map<String, Object> details) {
    StoreStats store = contents.store().stats();
    details.put("patients", contents.store().patients().size());
    details.put("rows", store.rows());
    details.put("segments", store.segments());
    details.put("diskBytes", store.diskBytes());
    details.put("queryBytes", store.queryBytes());
    details.put("compacting", store.compacting());
    details.put("stagedLoads", contents.loads().size());
    details.put("unsettledParts", contents.progress().unsettledParts().size());
  }

  private void gauge(MeterRegistry metrics, String name, ToLongFunction<Contents> read) {
    Gauge.builder("halvern.site." + name, () -> contents().map(read::applyAsLong).orElse(0L))
        .register(metrics);
  }

  private Optional<Contents> contents() {
    try {
      return Optional.of(state.contents());
    } catch (Refusal restoring) {
      return Optional.empty();
    }
  }
}
