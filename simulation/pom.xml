<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.throng</groupId>
    <artifactId>throng</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>throng-simulation</artifactId>
  <description>Seeded whole-cluster simulator</description>
  <dependencies>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-world</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-loadtest</artifactId>
    </dependency>
  </dependencies>
</project>
