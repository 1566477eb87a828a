package io.gridshed.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.common.ExitStatus;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherLocaleTest {
    /** The message about an unknown command repeats the argument as the JVM decoded it. */
    @ParameterizedTest
    @CsvSource({"C, \\xc3\\xb1, 'Peñasco'", "xx_XX.UTF-8, \\xc3\\xb1, 'Peñasco'", "C, \\xf1, locale"})
    void keepsOrRefusesAnArgumentOutsideAscii(String locale, String escapedBytes, String expectedText)
            throws IOException, InterruptedException {
        String script =
                "source src/main/distribution/bin/java-runtime.sh; run_cli \"$0\" '' '' Pe$'" + escapedBytes + "'asco";
        var builder = new ProcessBuilder("bash", "-c", script, System.getProperty("java.class.path"));
        builder.environment().put("LC_ALL", locale);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.redirectErrorStream(true).start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains(expectedText);
        assertThat(process.waitFor()).isEqualTo(ExitStatus.INVALID_INPUT);
    }
}
