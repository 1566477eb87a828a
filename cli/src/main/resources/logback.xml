<configuration>
  <!-- Standard output belongs to a command's result, so logs go to standard error. -->
  <appender name="text" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSXXX",UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.gridshed" level="${GRIDSHED_LOG_LEVEL:-INFO}"/>
  <!-- Ratis warns with a stack trace for every unreachable peer; RaftLog reports what matters. -->
  <logger name="org.apache.ratis" level="${GRIDSHED_LIBRARY_LOG_LEVEL:-ERROR}"/>
  <root level="${GRIDSHED_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="text"/>
  </root>
</configuration>
