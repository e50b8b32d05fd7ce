<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>glow-stick-rules</artifactId>
  <version>1.0.0</version>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <throng.version>0.4.0</throng.version>
    <!-- The directory that holds throng-rules-VERSION.jar. For a copy elsewhere, pass -Dthrong.lib=RELEASE/lib. -->
    <throng.lib>${project.basedir}/../../rules/target</throng.lib>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.throng</groupId>
      <artifactId>throng-rules</artifactId>
      <version>${throng.version}</version>
      <scope>system</scope>
      <systemPath>${throng.lib}/throng-rules-${throng.version}.jar</systemPath>
    </dependency>
  </dependencies>

  <build>
    <finalName>glow-stick-rules</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>release-archive</id>
      <activation>
        <file>
          <exists>${basedir}/../../lib</exists>
        </file>
      </activation>
      <properties>
        <throng.lib>${project.basedir}/../../lib</throng.lib>
      </properties>
    </profile>
  </profiles>
</project>
