package io.gridshed.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.Closer;
import io.gridshed.cell.CellNode;
import io.gridshed.center.CenterNode;
import io.gridshed.cli.Main;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Mappers;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.SystemTimeSource;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;

/** A center and regions of one real node each, in this process, with the CLI and curl as clients. */
public final class InProcessCluster implements Closeable {
    public static final Duration TIMEOUT = Duration.ofSeconds(90);

    public final ClusterDirectory directory;
    final ClusterConfig config;
    private final Path dataDirectory;
    private final TimeSource timeSource;
    private final Map<String, Closer> nodes = new LinkedHashMap<>();

    public record Output(int exitStatus, String out, String err) {
        JsonNode parseJson() throws IOException {
            return Mappers.JSON.readTree(out);
        }
    }

    InProcessCluster(Path dataDirectory) throws IOException {
        this(dataDirectory, List.of("north", "south"), 300);
    }

    public InProcessCluster(Path dataDirectory, List<String> regions, int readingIntervalS) throws IOException {
        this(dataDirectory, regions, readingIntervalS, ZoneOffset.UTC);
    }

    InProcessCluster(Path dataDirectory, List<String> regions, int readingIntervalS, ZoneId zone) throws IOException {
        this(
                initializeCluster(dataDirectory, createConfig(regions, zone, readingIntervalS)),
                SystemTimeSource.INSTANCE);
        awaitRegions();
    }

    /** Starts the cluster that {@code dataDirectory} holds, and does not wait for it. */
    public InProcessCluster(Path dataDirectory, TimeSource timeSource) throws IOException {
        this.dataDirectory = dataDirectory;
        this.timeSource = timeSource;
        directory = ClusterDirectory.locateCluster(dataDirectory);
        config = directory.readConfig();
        for (String site : config.getSiteNames().reversed()) {
            startSite(site);
        }
    }

    public static ClusterConfig createConfig(List<String> regions, ZoneId timeZone, int readingIntervalS)
            throws IOException {
        ClusterConfig layout =
                new ClusterLayout(regions, timeZone, 1, 1, 0, readingIntervalS).createConfigOnFreePorts();
        // Generous, so that a slow machine cannot turn an acknowledgement into a pending outcome.
        JsonNode timeouts = Mappers.JSON.valueToTree(Map.of("quote_timeout", "PT20S", "delivery_timeout", "PT20S"));
        return new ClusterConfig(
                layout.formatVersion(),
                layout.readingIntervalS(),
                layout.regions(),
                layout.nodes(),
                Map.of("center", timeouts));
    }

    /** Returns the base port for one more node. */
    static int findFreePorts() throws IOException {
        return createConfig(List.of("north"), ZoneOffset.UTC, 300)
                .getNode("north-1")
                .basePort();
    }

    private static Path initializeCluster(Path dataDirectory, ClusterConfig config) throws IOException {
        ClusterInitializer.initializeCluster(ClusterDirectory.locateCluster(dataDirectory), config);
        return dataDirectory;
    }

    public void startSite(String site) throws IOException {
        startSite(site, timeSource);
    }

    void startSite(String site, TimeSource timeSource) throws IOException {
        startSite(site, timeSource, directory);
    }

    void startSite(String site, TimeSource timeSource, ClusterDirectory bundle) throws IOException {
        Closer closer = Closer.create();
        nodes.put(site, closer);
        NodeContext context = NodeContext.openContext(bundle, site + "-1", timeSource);
        closer.register(context::close);
        closer.register(context.node().isCenter() ? CenterNode.startNode(context) : CellNode.startNode(context));
    }

    public void stopSite(String site) throws IOException {
        nodes.remove(site).close();
    }

    public void awaitRegions() {
        await().atMost(TIMEOUT).until(() -> runCli("region status").exitStatus() == 0);
    }

    OperatorClient createClient(String site, String token) {
        return new OperatorClient(
                List.of(config.getNode(site + "-1").getOperatorUri()),
                directory.getSecrets().getAuthorityCertificateFile(),
                token,
                Duration.ZERO);
    }

    /** Runs {@code gridshed} with the words of {@code command} and then {@code moreArguments}. */
    public Output runCli(String command, Object... moreArguments) {
        return runOffline(command, ObjectArrays.concat(moreArguments, (Object) ("--data-dir=" + dataDirectory)));
    }

    /** Like {@link #runCli}, without a data directory. */
    public static Output runOffline(String command, Object... moreArguments) {
        List<String> arguments = new ArrayList<>(Splitter.on(' ').splitToList(command));
        Arrays.stream(moreArguments).map(Object::toString).forEach(arguments::add);
        var out = new StringWriter();
        var err = new StringWriter();
        CommandLine commandLine =
                Main.createCommandLine().setOut(new PrintWriter(out)).setErr(new PrintWriter(err, true));
        return new Output(commandLine.execute(arguments.toArray(String[]::new)), out.toString(), err.toString());
    }

    /** Runs a command that must succeed, and returns its JSON. */
    public JsonNode runForJson(String command, Object... moreArguments) throws IOException {
        Output output = runCli(command, ObjectArrays.concat(moreArguments, (Object) "--json"));
        assertThat(output.exitStatus()).as("%s: %s", command, output).isZero();
        return output.parseJson();
    }

    /** Calls the center with curl. The exit status of the result is the HTTP status code. */
    Output runCurl(String path, String... options) throws IOException, InterruptedException {
        return runCurl(directory.getSecrets(), config.getNode("center-1"), path, options);
    }

    public static Output runCurl(ClusterSecrets secrets, NodeConfig node, String path, String... options)
            throws IOException, InterruptedException {
        Path body = Files.createTempFile(secrets.directory().getParent(), "response", ".txt");
        List<String> command = new ArrayList<>(List.of(
                "curl",
                "--silent",
                "--show-error",
                "--noproxy",
                "*",
                "--max-time",
                "60",
                "--write-out",
                "%{http_code}",
                "--output",
                body.toString(),
                "--cacert",
                secrets.getAuthorityCertificateFile().toString(),
                node.getOperatorUri() + path));
        command.addAll(List.of(options));
        Process curl = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(curl.getInputStream().readAllBytes(), UTF_8);
        assertThat(curl.waitFor()).as(output).isZero();
        return new Output(Integer.parseInt(output), Files.readString(body), "");
    }

    @Override
    public void close() throws IOException {
        for (String site : List.copyOf(nodes.keySet()).reversed()) {
            stopSite(site);
        }
    }
}
