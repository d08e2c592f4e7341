<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.ledgerwatch</groupId>
    <artifactId>ledgerwatch-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>ledgerwatch-testing</artifactId>
  <description>What the tests of all modules share. It is no part of the program.</description>
  <dependencies>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>${junit.version}</version>
      <scope>compile</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <version>${junit.version}</version>
    </dependency>
  </dependencies>
</project>
