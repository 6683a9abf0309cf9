package org.halvern.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.halvern.gateway.privacy.Disclosure;
import org.halvern.gateway.privacy.QueryHash;
import org.halvern.gateway.privacy.Tally;
import org.halvern.language.ParsedQuery;
import org.halvern.match.merge.Findings;
import org.halvern.match.plan.Plan;
import org.halvern.match.wire.Reply;
import org.halvern.model.Months;
import org.halvern.model.query.Selector;

/** The table {@code coverage}: each code's patients and steady months at each site. */
final class Coverage {
  private static final int MOST_CODES = 1000;

  private Coverage() {}

  static Map<String, Selector> codesOf(ParsedQuery query) {
    Map<String, Selector> codes = query.coveredCodes();
    if (codes.size() > MOST_CODES) {
      throw QueryBody.bad(
          "coverage",
          "takes at most 1,000 codes, and this query writes %,d; a prefix or an UNDER counts as one"
              .formatted(codes.size()));
    }
    return codes;
  }

  static Plan addedTo(Plan plan, ParsedQuery query) {
    return plan.with(plan.extras().covering(List.copyOf(codesOf(query).values())));
  }

  /** Of a complete answer. */
  static void write(QueryResult answer, Disclosure disclosure, JsonGenerator json)
      throws IOException {
    SortedMap<String, List<Reply.Covered>> bySite = new TreeMap<>();
    for (Findings.Probed site : answer.findings().probed()) {
      if (!site.answers().coverage().isEmpty()) {
        bySite.put(site.site(), site.answers().coverage());
      }
    }
    var meanings = new QueryHash(/* withIndex= */ false);
    long asOf = answer.query().query().asOf();
    List<String> codes = List.copyOf(codesOf(answer.query()).keySet());
    json.writeArrayFieldStart("coverage");
    for (int code = 0; code < codes.size(); code++) {
      for (var site : bySite.entrySet()) {
        Reply.Covered covered = site.getValue().get(code);
        long meaning =
            meanings.of("%s at %s as of %d".formatted(codes.get(code), site.getKey(), asOf));
        Object patients =
            disclosure.count(new Tally(covered.patients(), covered.fingerprint(), meaning));
        boolean hasMonths = patients instanceof Long && covered.firstMonth() != 0;
        json.writeStartObject();
        json.writeStringField("code", codes.get(code));
        json.writeStringField("site", site.getKey());
        json.writeObjectField("patients", patients);
        json.writeStringField(
            "from", hasMonths ? Months.named(covered.firstMonth()).toString() : null);
        json.writeStringField(
            "to", hasMonths ? Months.named(covered.lastMonth()).toString() : null);
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }
}
