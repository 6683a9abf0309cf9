package org.halvern.site.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.halvern.formats.source.KeptRows;
import org.halvern.formats.source.LoadOrder;
import org.junit.jupiter.api.Test;

/** A command never loads a data set by other rules than the site has. */
class ReadingRulesTest {
  /** As release 0.6.0 writes and requires it. */
  private static final String OF_LAST_RELEASE =
      """
      {"kind":"TABLES","mode":"ADD","insteadOf":"","confirmed":false,"ids":"NETWORK","tables":["data"],
       "successors":{},"kept":{"scope":"ALL","follows":0,"change":7,"dealtOver":0,"apartSince":{}},
       "stops":[],"version":2,"leftElsewhere":[]}""";

  private static final LoadOrder TODAYS =
      new LoadOrder(
              LoadOrder.Kind.TABLES,
              LoadOrder.Mode.ADD,
              "",
              false,
              LoadOrder.PatientIds.NETWORK,
              List.of("data"),
              Map.of())
          .with(KeptRows.ofAll(0, 7));

  @Test
  void eachCommandLoadsOnItsOwnSideOfTheSwitch() throws IOException {
    byte[] json = OF_LAST_RELEASE.getBytes(UTF_8);
    LoadOrder old =
        LoadOrder.read(new ByteArrayInputStream(Bytes.concat(Ints.toByteArray(json.length), json)));

    ReadingRules.require(old, 0, /* hasSwitched= */ false);
    assertThatThrownBy(() -> ReadingRules.require(TODAYS, 0, /* hasSwitched= */ false))
        .hasMessageContaining("all of its replicas");

    ReadingRules.require(TODAYS, 0, /* hasSwitched= */ true);
    assertThatThrownBy(() -> ReadingRules.require(old, 6, /* hasSwitched= */ true))
        .hasMessageContaining("earlier release");
    ReadingRules.require(old, /* keptChange= */ 7, /* hasSwitched= */ true);
  }

  /** That release refuses any other version, and any field that it does not know. */
  @Test
  void aReplicaOfTheLastReleaseTakesOnlyEventFiles() throws IOException {
    assertThat(written(TODAYS)).doesNotContain("\"version\":2");
    assertThat(written(LoadOrder.PLAIN).replaceAll("\"(\\w+)\":", "\n$1:\n").lines())
        .filteredOn(line -> line.endsWith(":"))
        .allMatch(field -> OF_LAST_RELEASE.contains('"' + field.replace(":", "\":")));
    assertThat(written(LoadOrder.PLAIN)).contains("\"version\":2");
    ReadingRules.require(LoadOrder.PLAIN, 0, /* hasSwitched= */ true);
  }

  private static String written(LoadOrder order) throws IOException {
    var bytes = new ByteArrayOutputStream();
    order.writeTo(bytes);
    return new String(bytes.toByteArray(), Integer.BYTES, bytes.size() - Integer.BYTES, UTF_8);
  }
}
