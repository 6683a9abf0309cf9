package org.halvern.cli.cases;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipInputStream;
import org.halvern.cli.Run;
import org.halvern.client.HalvernClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Looks for a source in a site's bytes, once it has been unloaded and has expired. */
final class ErasureTest {
  private static final String CODE = "MISPLACED";
  private static final int FIRST_PATIENT = 987_654_000;
  private static final String PATIENTS = "987654";

  @TempDir private Path folder;
  private InProcessCluster cluster;

  @Test
  void nothingIsLeftInFilesBackupsOrTheDirectory() throws Exception {
    try (var started = new InProcessCluster(folder.resolve("cluster"), List.of("a", "b"))) {
      cluster = started;
      cluster.start();
      run("load", "--site", "a", file("KEPT", 1, 20_000)).succeeded();
      // The first goes through the log and the tail, and the second becomes a segment.
      String small = run("load", "--site", "a", file(CODE, FIRST_PATIENT, 100)).succeeded().out();
      run("load", "--site", "a", "--source", "big", file(CODE + "2", FIRST_PATIENT + 100, 20_000))
          .succeeded();
      String snapshot = run("query", "\"KEPT\"").out().replaceAll("(?s).*Snapshot: (\\S+).*", "$1");
      run("snapshots", "pin", snapshot).succeeded();

      String name = small.replaceAll("(?s).*--source (\\S+).*", "$1");
      run("unload", "--site", "a", "--source", name).succeeded();
      assertThat(run("unload", "--site", "a", "--source", "big").succeeded().out())
          .contains("Removed 20,000 events", snapshot);
      run("snapshots", "expire", "--older-than", "0", "--force").succeeded();
      assertThat(backup("pinned.zip")).contains(CODE, PATIENTS);
      assertThat(run("query", "--snapshot", snapshot, "\"MISPLACED\"").out()).startsWith("100 ");
      assertThat(isLinked()).isTrue();

      run("snapshots", "release", snapshot).succeeded();
      run("snapshots", "expire", "--older-than", "0", "--force").succeeded();
      assertThat(backup("after.zip").contains(CODE) || backup("again.zip").contains(PATIENTS))
          .isFalse();
      Path site = cluster.dataDirOf("a");
      long end = System.nanoTime() + Duration.ofSeconds(90).toNanos();
      while ((!holders(site).isEmpty() || isLinked()) && System.nanoTime() < end) {
        Thread.sleep(500);
      }
      assertThat(holders(site)).isEmpty();
      assertThat(isLinked()).isFalse();

      assertThat(run("query", "\"KEPT\"").out()).startsWith("500 ");
      run("load", "--site", "a", file(CODE, FIRST_PATIENT, 100)).succeeded();
      assertThat(run("query", "--members", "\"MISPLACED\"").out()).contains("" + FIRST_PATIENT);
    }
  }

  @Test
  void theIdsThatAnUnloadLeavesNameNoErasedPatient() throws IOException {
    try (var sites = new Hospitals(folder, List.of("a"))) {
      cluster = sites.cluster();
      sites.load(sites.omop("1,p%s,41".formatted(FIRST_PATIENT))).succeeded();
      run("unload", "--site", "a", "--source", "omop").succeeded();
      assertThat(backup("before.zip")).contains(PATIENTS);

      run("withdraw", "--erase", "p" + FIRST_PATIENT).succeeded();

      assertThat(backup("after.zip")).doesNotContain(PATIENTS);
    }
  }

  /** Whether the ledger says that another site than b knows the misplaced patients. */
  private boolean isLinked() throws IOException {
    String ids =
        IntStream.range(0, 600)
            .mapToObj(i -> FIRST_PATIENT + i + "\n")
            .collect(Collectors.joining());
    try (HalvernClient client = cluster.client()) {
      return client
          .uploadToGateway(
              "/v1/sites/b/shared-ids", "text/plain", out -> out.write(ids.getBytes(ISO_8859_1)))
          .required("plainNumbers")
          .asBoolean();
    }
  }

  private Path file(String code, int firstPatient, int rows) throws IOException {
    return Files.writeString(
        folder.resolve(code + ".csv"),
        IntStream.range(0, rows)
            .mapToObj(i -> "%d,%s,2024-01-01,%d\n".formatted(firstPatient + i % 500, code, i))
            .collect(Collectors.joining("", "patient,code,time,value\n", "")));
  }

  private String backup(String name) throws IOException {
    run("backup", "--site", "a", folder.resolve(name)).succeeded();
    var bytes = new StringBuilder();
    try (var zip = new ZipInputStream(Files.newInputStream(folder.resolve(name)))) {
      while (zip.getNextEntry() != null) {
        bytes.append(new String(zip.readAllBytes(), ISO_8859_1));
      }
    }
    return bytes.toString();
  }

  private static List<Path> holders(Path site) throws IOException {
    try (Stream<Path> files = Files.walk(site)) {
      return files.filter(Files::isRegularFile).filter(ErasureTest::holdsAny).toList();
    } catch (UncheckedIOException deletedMeanwhile) {
      return List.of(site);
    }
  }

  private static boolean holdsAny(Path file) {
    try {
      String bytes = Files.readString(file, ISO_8859_1);
      return bytes.contains(CODE) || bytes.contains(PATIENTS);
    } catch (NoSuchFileException deletedMeanwhile) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Run run(Object... words) {
    return cluster.run(List.of(), words);
  }
}
