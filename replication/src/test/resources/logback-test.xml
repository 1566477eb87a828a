<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0} %msg%n%ex{3}</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.ratis" level="${RATIS_LOG_LEVEL:-WARN}"/>
  <root level="INFO">
    <appender-ref ref="console"/>
  </root>
</configuration>
