package org.halvern.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.halvern.node.LoopbackLayout;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortRegistryTest {
  @TempDir Path folder;

  @Test
  void aStoppedClusterKeepsItsPortsUntilItIsDeleted() throws IOException {
    List<Integer> first = create("first");
    List<Integer> second = create("second");
    assertThat(second).doesNotContainAnyElementsOf(first);

    Files.delete(folder.resolve("first/cluster.yaml"));
    assertThat(create("third")).containsAnyElementsOf(first).doesNotContainAnyElementsOf(second);
  }

  private List<Integer> create(String name) throws IOException {
    var cluster = new ClusterDirectory(folder.resolve(name));
    var shape = new Layout.Shape(List.of("a"), 3, 3, 2);
    new PortRegistry(folder.resolve("registry"))
        .register(
            cluster,
            reserved ->
                cluster.writeConfig(LoopbackLayout.of(9000, reserved).cluster(shape, false)));
    return cluster.readConfig().nodes().stream()
        .flatMap(node -> Stream.of(node.httpPort(), node.rpcPort()))
        .toList();
  }
}
