package io.gridshed.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
    private static final Path JAVA_COMMAND = Path.of(System.getProperty("java.home"), "bin", "java");

    @Test
    void createsOneUsableArchivePerBuild(@TempDir Path directory) throws IOException, InterruptedException {
        Path jar = directory.resolve("empty.jar");
        new JarOutputStream(Files.newOutputStream(jar), new Manifest()).close();
        Path classList = directory.resolve("node.classes");
        var archive = new ClassArchive(directory, jar.toString());
        assertThat(runJava(jar, archive.getJavaOptions(classList), "-Xshare:auto"))
                .isZero();

        archive.startCreation(JAVA_COMMAND, List.of(classList)).orElseThrow().waitFor();

        assertThat(archive.getJavaOptions(classList).getFirst()).startsWith("-XX:SharedArchiveFile=");
        assertThat(runJava(jar, archive.getJavaOptions(classList), "-Xshare:on"))
                .isZero();
        assertThat(archive.startCreation(JAVA_COMMAND, List.of(classList))).isEmpty();

        Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
        assertThat(new ClassArchive(directory, jar.toString()).getJavaOptions(classList))
                .containsExactly("-XX:DumpLoadedClassList=" + classList);
    }

    private static int runJava(Path jar, List<String> options, String sharingOption)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(JAVA_COMMAND.toString(), sharingOption, "-cp", jar.toString()));
        command.addAll(options);
        command.addAll(List.of("-Xmx64m", "-XX:+UseParallelGC", "-XX:+UseCompactObjectHeaders", "-version"));
        return new ProcessBuilder(command).start().waitFor();
    }
}
