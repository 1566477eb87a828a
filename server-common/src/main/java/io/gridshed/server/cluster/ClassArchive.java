package io.gridshed.server.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The JVM's class data sharing archive for local nodes, which saves a quarter of the CPU time of a start. It is created
 * once per build, from the classes that the first cluster loads. A JVM ignores an archive that is damaged or outdated.
 */
final class ClassArchive {
    /** The system property that names a writable directory for the archive. Without it, nodes use none. */
    private static final String DIRECTORY_PROPERTY = "gridshed.classArchiveDirectory";

    /** Parameters: the java command, the class list, a temporary file and the archive. */
    private static final String CREATION_SCRIPT = """
            nice -n 19 "$1" -Xshare:dump -Xmx1g -XX:+UseParallelGC -XX:+UseCompactObjectHeaders \
            --enable-native-access=ALL-UNNAMED -XX:SharedClassListFile="$2" -XX:SharedArchiveFile="$3" && rm -f "${4%/*}"/nodes-*.jsa && mv "$3" "$4"
            rm -f "$2" "$3"
            """;

    private final String classPath;
    private final Path archiveFile;

    ClassArchive(Path directory, String classPath) {
        this.classPath = classPath;
        Hasher build = Hashing.sha256().newHasher().putString(Runtime.version().toString(), UTF_8);
        for (String entry : Splitter.on(File.pathSeparator).split(classPath)) {
            build.putString(entry, UTF_8).putLong(new File(entry).lastModified());
        }
        archiveFile = directory.resolve("nodes-" + build.hash().toString().substring(0, 16) + ".jsa");
    }

    static Optional<ClassArchive> findForThisProcess() {
        return Optional.ofNullable(System.getProperty(DIRECTORY_PROPERTY))
                .map(Path::of)
                .filter(Files::isWritable)
                .map(directory -> new ClassArchive(directory, System.getProperty("java.class.path")));
    }

    /** Returns the options that use the archive or, while there is none, that record classes in {@code classListFile}. */
    List<String> getJavaOptions(Path classListFile) {
        return Files.exists(archiveFile)
                ? List.of("-XX:SharedArchiveFile=" + archiveFile, "-XX:+VerifySharedSpaces", "-Xlog:cds=off")
                : List.of("-XX:DumpLoadedClassList=" + classListFile);
    }

    /** Starts a background process that archives the longest of {@code classListFiles}, unless the archive exists. */
    Optional<Process> startCreation(Path javaCommand, List<Path> classListFiles) throws IOException {
        Optional<Path> longestList = classListFiles.stream()
                .filter(Files::exists)
                .max(Comparator.comparingLong(file -> file.toFile().length()));
        if (Files.exists(archiveFile) || longestList.isEmpty()) {
            return Optional.empty();
        }
        // The node is still appending to its list, so the last line may be incomplete.
        String classes = Files.readString(longestList.get());
        Path classList = Files.createTempFile(archiveFile.getParent(), "classes-", ".txt");
        Files.writeString(classList, classes.substring(0, classes.lastIndexOf('\n') + 1));
        var builder = new ProcessBuilder(
                        "sh",
                        "-c",
                        CREATION_SCRIPT,
                        "sh",
                        javaCommand.toString(),
                        classList.toString(),
                        classList + ".partial",
                        archiveFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put("CLASSPATH", classPath);
        return Optional.of(builder.start());
    }
}
