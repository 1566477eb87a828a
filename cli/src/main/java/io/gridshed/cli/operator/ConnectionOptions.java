package io.gridshed.cli.operator;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Checks;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which nodes to call and as whom, as a picocli mixin. */
public final class ConnectionOptions {
    @Mixin
    private DataDirectoryOption dataDirectory = new DataDirectoryOption();

    @Option(
            names = "--site",
            paramLabel = "SITE",
            description = "Call this region's own API instead of the center, for example while it is cut off.")
    private String site = ClusterConfig.CENTER;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:GRIDSHED_URL}",
            description = "Node addresses (default: GRIDSHED_URL, or the site's nodes in cluster.yaml).")
    private @Nullable List<URI> urls;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            defaultValue = "${env:GRIDSHED_CA_FILE}",
            description = "The cluster's CA certificate (default: GRIDSHED_CA_FILE, or secrets/ca.pem).")
    private @Nullable Path authorityFile;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:GRIDSHED_TOKEN_FILE}",
            description =
                    "A file with a bearer token (default: GRIDSHED_TOKEN_FILE, that of 'login', or secrets/admin.token).")
    private @Nullable Path tokenFile;

    public OperatorClient createClient() {
        return new OperatorClient(
                getNodes(), getAuthorityFile(), createTokenSupplier(), OperatorClient.DEFAULT_RETRY_TIMEOUT);
    }

    public Path getAuthorityFile() {
        return requireNonNullElse(
                authorityFile, dataDirectory.getClusterDirectory().getSecrets().getAuthorityCertificateFile());
    }

    public SignOnFile getSignOnFile() {
        return SignOnFile.locateFile(dataDirectory.getClusterDirectory());
    }

    private Supplier<String> createTokenSupplier() {
        SignOnFile signOn = getSignOnFile();
        return tokenFile == null && Files.exists(signOn.file())
                ? () -> signOn.readToken(getAuthorityFile())
                : OperatorClient.supplyToken(KeyFiles.readText(requireNonNullElse(
                        tokenFile,
                        dataDirectory.getClusterDirectory().getSecrets().getAdministratorTokenFile())));
    }

    /** For a command that acts on the cell of the node that receives it. */
    void checkSingleSite() {
        if (urls == null) {
            List<String> sites =
                    dataDirectory.getClusterDirectory().readConfig().resolveSites(List.of(site));
            Checks.checkInput(
                    sites.size() == 1,
                    "--site=" + site + " names the cells " + sites + "; pass one of them as " + site + "/CELL");
        }
    }

    public List<URI> getNodes() {
        if (urls != null) {
            Checks.checkInput(
                    site.equals(ClusterConfig.CENTER), "--site cannot be combined with --url or GRIDSHED_URL");
            urls.forEach(url -> Checks.checkInput(
                    "https".equals(url.getScheme()) && url.getHost() != null,
                    "--url=" + url + " must have the form https://HOST:PORT"));
            return urls;
        }
        ClusterConfig config = dataDirectory.getClusterDirectory().readConfig();
        return config.listNodes(site).stream().map(NodeConfig::getOperatorUri).toList();
    }
}
