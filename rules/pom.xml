<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.throng</groupId>
    <artifactId>throng</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>throng-rules</artifactId>
  <description>Public API for a studio's game rules</description>
  <build>
    <!-- The example is a separate project. Compiling it here, as test code, subjects it to the static checks. -->
    <testSourceDirectory>../examples/rules/src/main/java</testSourceDirectory>
  </build>
</project>
