package io.gridshed.cli;

import picocli.CommandLine.IVersionProvider;

/** Reads the version that the build wrote to the jar's manifest. */
final class ManifestVersion implements IVersionProvider {
    @Override
    public String[] getVersion() {
        return new String[] {"Gridshed " + Main.class.getPackage().getImplementationVersion()};
    }
}
