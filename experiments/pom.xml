<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.halvern</groupId>
    <artifactId>halvern</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>halvern-experiments</artifactId>
  <description>Keeps the rival designs compiling, formatted and linted. Each is run from its own folder, and none is packaged.</description>

  <dependencies>
    <dependency>
      <groupId>org.halvern</groupId>
      <artifactId>halvern-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.halvern</groupId>
      <artifactId>halvern-ledger</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <properties>
    <!-- The launcher of single source files wants them in no package. -->
    <errorprone.exceptions>-Xep:DefaultPackage:OFF</errorprone.exceptions>
  </properties>

  <build>
    <testSourceDirectory>${project.basedir}</testSourceDirectory>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
