package org.halvern.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.cli.cluster.NodeProcesses;
import org.halvern.cli.warmup.WarmUp;
import org.halvern.client.HalvernClient;
import org.halvern.node.config.ClusterConfig;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.NodeConfig;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A cluster of real processes for one test class, made by {@code up}:
 *
 * <pre>
 * {@code @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--sites", "a,b");}
 * </pre>
 *
 * Its folder, with the nodes' logs, stays in {@code target/clusters/CLASS} until the next run.
 */
public final class TestCluster implements BeforeAllCallback, AfterAllCallback {
  private final Object[] upOptions;
  private ClusterDirectory directory;
  private HalvernClient client;

  public TestCluster(Object... upOptions) {
    this.upOptions = upOptions;
  }

  /** An empty folder for a test's clusters, whose nodes will not outlive the test run. */
  public static Path freshFolder(Class<?> test) throws IOException {
    System.setProperty(NodeProcesses.END_WITH_PARENT, "true");
    System.setProperty(NodeProcesses.EXTRA_OPTIONS, "-XX:TieredStopAtLevel=1 " + WarmUp.NONE);
    Path folder = Path.of("target", "clusters", test.getSimpleName()).toAbsolutePath();
    delete(folder);
    return Files.createDirectories(folder);
  }

  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  public static void copy(Path from, Path to) throws IOException {
    KeptFolder.copy(from, to, _ -> true);
  }

  /** By renaming, so that neither becomes a copy. */
  public static void swap(Path one, Path other) throws IOException {
    Path held = Files.move(one, one.resolveSibling("held"));
    Files.move(other, one);
    Files.move(held, other);
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    useFreshFolder(context.getRequiredTestClass());
    run("up", upOptions).succeeded();
  }

  /** For a test that fills the folder and runs {@code up} itself, and then calls {@link #stop}. */
  public void useFreshFolder(Class<?> test) throws IOException {
    directory = new ClusterDirectory(freshFolder(test));
  }

  @Override
  public void afterAll(ExtensionContext context) throws InterruptedException {
    stop();
  }

  public synchronized void stop() throws InterruptedException {
    if (client != null) {
      client.close();
      client = null;
    }
    if (Files.exists(directory.configFile())) {
      kill(config().nodes());
    }
  }

  /** Runs a command with this cluster's {@code --dir}. A subcommand is written "token create". */
  public Run run(String command, Object... options) {
    return Run.of(
        Stream.of(command.split(" "), new Object[] {"--dir", directory.root()}, options)
            .flatMap(Arrays::stream)
            .toArray());
  }

  /** With the admin's token. */
  public synchronized HalvernClient client() {
    if (client == null) {
      try {
        client = HalvernClient.forCluster(directory, config(), directory.readAdminToken());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return client;
  }

  public ClusterDirectory directory() {
    return directory;
  }

  public ClusterConfig config() {
    return directory.readConfig();
  }

  public NodeConfig node(String name) {
    return config().node(name).orElseThrow();
  }

  /** One node's entry in {@code status --json}. */
  public JsonNode status(String name) {
    return run("status", "--json")
        .succeeded()
        .json()
        .required("nodes")
        .valueStream()
        .filter(node -> node.path("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** One plain request to a node, with the admin's token. */
  public HttpResponse<String> ask(String node, String method, String path) {
    return ask(node, method, path, "");
  }

  public HttpResponse<String> ask(String node, String method, String path, String body) {
    URI target = config().url(node(node)).resolve(path);
    try (var http = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(target)
              .header("Authorization", "Bearer " + directory.readAdminToken())
              .method(method, HttpRequest.BodyPublishers.ofString(body));
      return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As {@code kill -9}; returns once they are gone. */
  public void kill(List<NodeConfig> nodes) throws InterruptedException {
    new NodeProcesses(directory, config()).kill(nodes);
  }

  /** Writes a file for a command to read. */
  public Path file(String name, String text) throws IOException {
    Path folder = Files.createDirectories(directory.root().resolve("inputs"));
    return Files.writeString(folder.resolve(name), text);
  }
}
