<configuration>
  <!-- Standard output belongs to a command's result, so logs go to standard error. -->
  <include resource="logback-${GRIDSHED_LOG_FORMAT:-text}.xml"/>
  <logger name="io.gridshed" level="${GRIDSHED_LOG_LEVEL:-INFO}"/>
  <!-- Ratis warns with a stack trace for every unreachable peer; RaftLog reports what matters. -->
  <logger name="org.apache.ratis" level="${GRIDSHED_LIBRARY_LOG_LEVEL:-ERROR}"/>
  <!-- It warns, with a stack trace, whenever a caller cancels a call whose response is still queued. -->
  <logger name="io.grpc.netty.shaded.io.grpc.netty.NettyServerHandler" level="${GRIDSHED_LIBRARY_LOG_LEVEL:-ERROR}"/>
  <!-- It warns, with a stack trace, at every attempt to resolve a name; ConnectionFailureLogger reports that once. -->
  <logger name="io.grpc.internal.ManagedChannelImpl" level="${GRIDSHED_LIBRARY_LOG_LEVEL:-ERROR}"/>
  <root level="${GRIDSHED_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="console"/>
  </root>
</configuration>
