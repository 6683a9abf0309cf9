<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.halvern</groupId>
    <artifactId>halvern</artifactId>
    <version>${revision}</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>halvern-match</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.halvern</groupId>
      <artifactId>halvern-model</artifactId>
    </dependency>
    <dependency>
      <groupId>org.halvern</groupId>
      <artifactId>halvern-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.halvern</groupId>
      <artifactId>halvern-reference</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.halvern</groupId>
      <artifactId>halvern-synthetic</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
