<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.halvern</groupId>
    <artifactId>halvern</artifactId>
    <version>${revision}</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>halvern-bench</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.halvern</groupId>
      <artifactId>halvern-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.halvern</groupId>
      <artifactId>halvern-synthetic</artifactId>
    </dependency>
    <dependency>
      <groupId>org.halvern</groupId>
      <artifactId>halvern-reference</artifactId>
    </dependency>
    <dependency>
      <groupId>org.halvern</groupId>
      <artifactId>halvern-language</artifactId>
    </dependency>
  </dependencies>
</project>
