<configuration>
  <!-- Standard output belongs to a command's result, so logs go to standard error. -->
  <appender name="text" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSXXX",UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.gridshed" level="${GRIDSHED_LOG_LEVEL:-INFO}"/>
  <root level="${GRIDSHED_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="text"/>
  </root>
</configuration>
