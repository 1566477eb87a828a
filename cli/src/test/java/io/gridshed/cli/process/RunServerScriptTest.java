package io.gridshed.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the script with a {@code java} that prints its arguments, and writes the cache file that it is asked for. */
@EnabledOnOs(OS.LINUX)
class RunServerScriptTest {
    private static final String CACHE_OPTION = "-XX:AOTCache=";

    @TempDir
    private Path directory;

    private final Map<String, String> environment = new HashMap<>();
    private Path jar;

    @BeforeEach
    void createInstallation() throws IOException {
        Path java = Files.writeString(
                Files.createDirectory(directory.resolve("bin")).resolve("java"), """
                #!/bin/sh
                for argument; do
                  echo "$argument"
                done
                case $* in *-XX:AOTMode=create*) echo cache >"${argument#*=}" ;; esac
                """);
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        Files.writeString(directory.resolve("release"), "25.0.1");
        Files.createFile(directory.resolve("cluster.yaml"));
        Files.write(
                directory.resolve("run-server.sh"),
                Resources.toByteArray(Resources.getResource(NodeProcesses.class, "run-server.sh")));
        jar = Files.writeString(directory.resolve("gridshed-cli.jar"), "old");
        environment.put("JAVA_HOME", directory.toString());
        environment.put("CLASSPATH", jar.toString());
        environment.put("GRIDSHED_CACHE_DIR", directory.resolve("installation").toString());
        environment.put("GRIDSHED_JAVA_OPTIONS", "");
    }

    @Test
    void usesTheCacheOnlyWithTheJarsAndJdkOfItsTraining() throws Exception {
        runScript("create-aot-cache");
        assertThat(startServer()).contains(CACHE_OPTION);

        // The jars of a reproducible archive have a fixed modification time.
        FileTime modificationTime = Files.getLastModifiedTime(jar);
        Files.setLastModifiedTime(Files.writeString(jar, "new"), modificationTime);
        assertThat(startServer()).doesNotContain(CACHE_OPTION);
        waitUntilCacheIsUsed("installation");

        Files.writeString(directory.resolve("release"), "25.0.2");
        assertThat(startServer()).doesNotContain(CACHE_OPTION);
        waitUntilCacheIsUsed("installation");
    }

    @Test
    void skipsAndReplacesADamagedCache() throws Exception {
        Path cacheFile = Path.of(runScript("create-aot-cache").lines().toList().getLast());

        Files.writeString(cacheFile, "cachE\n");

        assertThat(startServer()).doesNotContain(CACHE_OPTION);
        waitUntilCacheIsUsed("installation");
    }

    @Test
    void trainsBesideTheConfigurationIfTheInstallationIsReadOnly() throws Exception {
        environment.put("GRIDSHED_CACHE_DIR", jar.resolve("not-a-directory").toString());

        assertThat(startServer()).doesNotContain(CACHE_OPTION);

        waitUntilCacheIsUsed("cache");
    }

    @Test
    void replacesTheDefaultCollector() throws Exception {
        environment.put("GRIDSHED_CACHE_DIR", "");
        assertThat(startServer()).contains("-XX:+UseG1GC", "-Xmn");

        environment.put("GRIDSHED_JAVA_OPTIONS", "-XX:+UseZGC -Xmx1g");

        assertThat(startServer()).contains("-XX:+UseZGC", "-Xmx1g").doesNotContain("G1", "-Xmn");
    }

    private void waitUntilCacheIsUsed(String cacheDirectoryName) {
        Path cacheDirectory = directory.resolve(cacheDirectoryName);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> startServer().contains(CACHE_OPTION + cacheDirectory)
                        && !Files.exists(cacheDirectory.resolve("training")));
    }

    private String startServer() throws IOException, InterruptedException {
        return runScript("server", "--config", directory.resolve("cluster.yaml").toString());
    }

    private String runScript(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("bash", "run-server.sh", "--"));
        command.addAll(List.of(arguments));
        var builder = new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
        builder.environment().putAll(environment);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
