<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.throng</groupId>
    <artifactId>throng</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>throng-gateway</artifactId>
  <description>Region streams, mirror, views and sessions</description>
  <dependencies>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.nimbusds</groupId>
      <artifactId>nimbus-jose-jwt</artifactId>
      <version>10.10</version>
    </dependency>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-client</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
