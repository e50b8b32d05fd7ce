<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.throng</groupId>
    <artifactId>throng</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>throng-loadtest</artifactId>
  <description>Scenarios, bots, history checker, fault injection and local cluster launcher</description>
  <dependencies>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-server</artifactId>
    </dependency>
  </dependencies>
</project>
