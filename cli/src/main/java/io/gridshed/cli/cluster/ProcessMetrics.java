package io.gridshed.cli.cluster;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import java.util.Locale;
import org.slf4j.LoggerFactory;

/** The metrics that stay attached to a server's process until it ends: garbage collections and log messages. */
final class ProcessMetrics {
    private ProcessMetrics() {}

    static void registerMetrics(MeterRegistry metrics) {
        new JvmGcMetrics().bindTo(metrics);
        // Micrometer's LogbackMetrics is a filter, which would also run for each disabled log statement.
        var appender = new UnsynchronizedAppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                metrics.counter(
                                "gridshed.logged.messages",
                                "level",
                                event.getLevel().toString().toLowerCase(Locale.ROOT))
                        .increment();
            }
        };
        appender.start();
        ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).addAppender(appender);
    }
}
