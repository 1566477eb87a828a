package io.gridshed.registry.format;

/**
 * A stored format and the range of its versions that this release reads. A log writes the {@link ClusterVersion} that it has.
 *
 * <p>A reader calls {@link #checkVersion}, and migrates an older version in memory. Stored bytes are never rewritten in
 * place: the next snapshot has the state's version.
 */
public record StoredFormat(String name, int oldestVersion, int currentVersion) {
    /** @throws IllegalStateException if this release cannot read {@code formatVersion} */
    public void checkVersion(int formatVersion) {
        if (formatVersion < oldestVersion || formatVersion > currentVersion) {
            throw new IllegalStateException("The %s has format_version=%d, but this release reads versions %d to %d%s"
                    .formatted(
                            name,
                            formatVersion,
                            oldestVersion,
                            currentVersion,
                            formatVersion > currentVersion ? ". Install the newer release that wrote it" : ""));
        }
    }
}
