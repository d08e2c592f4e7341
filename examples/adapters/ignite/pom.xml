<?xml version="1.0" encoding="UTF-8"?>
<!-- It only fetches Ignite's server, which comes with its client: see try.sh. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>ignite</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>org.apache.ignite</groupId>
      <artifactId>ignite-runner</artifactId>
      <version>3.1.0</version>
    </dependency>
    <dependency>
      <groupId>org.apache.ignite</groupId>
      <artifactId>ignite-client</artifactId>
      <version>3.1.0</version>
    </dependency>
  </dependencies>
</project>
