<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.throng</groupId>
    <artifactId>throng</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>throng-client</artifactId>
  <description>Java client library</description>
  <dependencies>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
