package org.halvern.site.write;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.halvern.formats.source.Crosscheck;
import org.halvern.formats.source.LoadReport;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a load.
 *
 * @param held if the load does not count yet, the id by which to adopt or drop it
 * @param crosscheck if it was only checked, what the other sites of a dealt load must know
 */
public record LoadOutcome(
    @JsonUnwrapped LoadReport report,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String held,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Crosscheck crosscheck) {
  LoadOutcome(LoadReport report) {
    this(report, null, null);
  }
}
