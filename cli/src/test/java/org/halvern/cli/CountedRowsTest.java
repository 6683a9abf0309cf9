package org.halvern.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.halvern.client.QueryRequest;
import org.halvern.model.Details;
import org.halvern.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CountedRowsTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--sites=a", "--replicas=1", "--ledgers=1", "--gateways=1");

  @Test
  void aRowCountsOnceThoughOneEventIsInASegmentAndOneInTheTail() throws IOException {
    // So many rows are saved as a segment.
    String rows =
        IntStream.range(0, 100_000)
            .mapToObj("f%d,f,F,1970-01-01T00:00:00Z,,\n"::formatted)
            .collect(
                joining(
                    "",
                    "id,patient,code,time,visit_key,row_codes\n",
                    "a,p,T:a,1970-01-01T00:00:00Z,v,T:a;T:b\n"));
    CLUSTER.run("load", "--site", "a", CLUSTER.file("rows.csv", rows)).succeeded();
    Details ofRow = Details.NONE.withRowCodes(List.of("T:a", "T:b"));

    write("b", ofRow.withVisit("v"));
    assertThat(patientsWithTwoRows()).isZero();

    write("c", ofRow.withVisit("another"));
    assertThat(patientsWithTwoRows()).isOne();
  }

  private static void write(String id, Details details) {
    var event = new Event(id, 1, false, "p", "T:b", 0, Double.NaN, "", details);
    CLUSTER.client().write("a", List.of(event));
  }

  private static long patientsWithTwoRows() {
    var query = QueryRequest.of("\"T:a\" AND AT LEAST 2 EVENTS OF \"T:*\" ON OR AFTER IT");
    return CLUSTER.client().query(query).requireComplete().count();
  }
}
