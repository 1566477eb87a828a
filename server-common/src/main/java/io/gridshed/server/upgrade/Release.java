package io.gridshed.server.upgrade;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.server.upgrade.proto.ProcessVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** Identifies the code that this process runs. */
public final class Release {
    public static final ProcessVersion THIS_VERSION = ProcessVersion.newBuilder()
            .setRelease(getName())
            .setMaxClusterVersion(ClusterVersion.NEWEST)
            .build();

    /** Stands for a process that reports no version. */
    public static final ProcessVersion PREVIOUS_VERSION = ProcessVersion.newBuilder()
            .setRelease("0.3.0")
            .setMaxClusterVersion(ClusterVersion.PREVIOUS)
            .build();

    private static final Supplier<String> CODE_HASH = Suppliers.memoize(Release::hashJars);

    private Release() {}

    /** Returns a name such as {@code 0.4.0}. Different builds may have one name. */
    public static String getName() {
        return Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unpackaged");
    }

    /** Returns the one that supports fewer cluster versions. */
    public static ProcessVersion selectOlderVersion(ProcessVersion first, ProcessVersion second) {
        return first.getMaxClusterVersion() <= second.getMaxClusterVersion() ? first : second;
    }

    /** Returns a hash of the content of every jar, which is equal only for processes that run the same code. The first call reads files. */
    public static String getCodeHash() {
        return CODE_HASH.get();
    }

    /** The class loader resolved symbolic links at the start, so an installation that has been switched since does not count. */
    private static String hashJars() {
        List<HashCode> hashes = new ArrayList<>(List.of(Hashing.sha256().hashUnencodedChars(getName())));
        try {
            for (URL manifest : Collections.list(Release.class.getClassLoader().getResources(JarFile.MANIFEST_NAME))) {
                if (manifest.openConnection() instanceof JarURLConnection connection) {
                    connection.setUseCaches(false);
                    try (JarFile jar = connection.getJarFile()) {
                        hashes.add(hashJar(jar));
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the jars of this process", e);
        }
        return Hashing.combineUnordered(hashes).toString();
    }

    /** Covers the names and checksums of the entries, and neither their times nor their order. */
    static HashCode hashJar(JarFile jar) {
        Hasher hasher = Hashing.sha256().newHasher();
        jar.stream()
                .sorted(Comparator.comparing(JarEntry::getName))
                .forEachOrdered(
                        entry -> hasher.putUnencodedChars(entry.getName()).putLong(entry.getCrc()));
        return hasher.hash();
    }
}
