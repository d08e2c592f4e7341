<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.ledgerwatch</groupId>
    <artifactId>ledgerwatch-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>ledgerwatch-hosted</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.ledgerwatch</groupId>
      <artifactId>ledgerwatch-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.ledgerwatch</groupId>
      <artifactId>ledgerwatch-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
