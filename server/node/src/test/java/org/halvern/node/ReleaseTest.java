package org.halvern.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReleaseTest {
  @ParameterizedTest
  @CsvSource({
    "pom.xml, <revision>%s<",
    "clients/python/pyproject.toml, version = \"%s\"",
    "clients/r/DESCRIPTION, Version: %s",
    "server/workbench/src/main/resources/org/halvern/workbench/openapi.yaml, version: \"%s\""
  })
  void everyPackageNamesTheReleaseThatNodesState(String file, String line) {
    assertThat(Path.of("../..", file)).content().contains(line.formatted(ThisRelease.NAME));
  }
}
