package org.halvern.cli.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.halvern.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RerunAfterErasureTest {
  private static final String ROWS =
      "patient,code,time,value,unit\np,HBA1C,2020-01-05,8,%\ngone,HBA1C,2020-01-05,60,mmol/mol\n";

  @Test
  @KnownBug("never stored in this unit")
  void aRecordIsRerunThoughOneOfItsUnitsHasGone(@TempDir Path folder) throws IOException {
    try (var sites = new Hospitals(folder)) {
      sites
          .run("load", "--site", "a", sites.folder("rows.csv", ROWS).resolve("rows.csv"))
          .succeeded();
      String study = "(\"HBA1C\" >= 7 \"%\") OR (\"HBA1C\" >= 53 \"mmol/mol\")";
      String id = sites.run("query", "--keep", "--json", study).json().at("/record/id").asText();
      sites.run("withdraw", "--erase", "gone").succeeded();

      var rerun = sites.run("rerun", id);

      assertThat(rerun.out() + rerun.err()).contains("kept 2, now 1");
    }
  }
}
