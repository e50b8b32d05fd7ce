<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.throng</groupId>
    <artifactId>throng</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>throng-cli</artifactId>
  <description>The throng command</description>
  <dependencies>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-server</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-loadtest</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-simulation</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
