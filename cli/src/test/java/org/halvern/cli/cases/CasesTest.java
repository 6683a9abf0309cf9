package org.halvern.cli.cases;

import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.halvern.cli.TestCluster;
import org.halvern.testkit.ExpectedFailure;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.function.Executable;

/** Runs each case of {@code src/test/cases} through the command line, on an empty cluster. */
class CasesTest {
  private static final Path CASES = Path.of("src/test/cases");
  private static final String CHOSEN = System.getProperty("cases", "*");
  private static final int AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors(), 3, 8);

  @TestFactory
  List<DynamicTest> eachCaseGivesItsRightResult() throws IOException {
    Path clusters = TestCluster.freshFolder(CasesTest.class);
    List<DynamicTest> tests = new ArrayList<>();
    ExecutorService runners = Executors.newFixedThreadPool(AT_ONCE);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(CASES, "{" + CHOSEN + "}.case")) {
      for (Path file : files) {
        String name = MoreFiles.getNameWithoutExtension(file);
        Case one = Case.read(file);
        Future<Void> outcome = runners.submit(() -> run(one, clusters.resolve(name)));
        tests.add(dynamicTest(name, () -> judge(one, () -> await(outcome))));
      }
    } finally {
      runners.shutdown();
    }
    return tests;
  }

  private static void judge(Case one, Executable outcome) throws Throwable {
    if (one.knownBug().isPresent()) {
      ExpectedFailure.run(one.knownBug().get(), outcome);
    } else {
      outcome.execute();
    }
  }

  private static Void run(Case one, Path folder) throws IOException, InterruptedException {
    try (var cluster = new InProcessCluster(Files.createDirectories(folder), one.sites())) {
      cluster.start();
      one.check(cluster, folder);
    }
    TestCluster.delete(folder);
    return null;
  }

  private static void await(Future<Void> outcome) throws Throwable {
    try {
      outcome.get();
    } catch (ExecutionException e) {
      throw e.getCause();
    }
  }
}
