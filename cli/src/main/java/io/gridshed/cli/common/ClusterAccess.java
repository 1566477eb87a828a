package io.gridshed.cli.common;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import java.io.PrintWriter;

/** Tells the user how to reach a cluster that has just started. */
public final class ClusterAccess {
    private ClusterAccess() {}

    public static void printAccess(PrintWriter output, ClusterDirectory directory) {
        NodeConfig center =
                directory.readConfig().getSiteNodes(ClusterConfig.CENTER).getFirst();
        output.println("Console:        " + center.getOperatorUri() + "/  (sign in with the token in the file below)");
        output.println("Operator API:   " + center.getOperatorUri());
        output.println("CA certificate: " + directory.getSecrets().getAuthorityCertificateFile());
        output.println("Token:          " + directory.getSecrets().getAdministratorTokenFile());
        output.println("For the CLI:    export GRIDSHED_DATA_DIR="
                + directory.configFile().getParent());
    }
}
