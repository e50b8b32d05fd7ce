<?xml version="1.0" encoding="UTF-8"?>
<!-- The default of every command: warnings as text on standard error. A node selects node-logback.xml. -->
<configuration>
  <appender name="text" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg %kvp%n</pattern>
    </encoder>
  </appender>
  <root level="${THRONG_LOG_LEVEL:-WARN}">
    <appender-ref ref="text"/>
  </root>
</configuration>
