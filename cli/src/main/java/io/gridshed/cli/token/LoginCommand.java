package io.gridshed.cli.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.ConnectionOptions;
import io.gridshed.cli.operator.SignOnFile;
import io.gridshed.client.auth.SignOn;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import okhttp3.HttpUrl;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code gridshed login}: the authorization code flow with a redirect to the loopback address (RFC 8252). */
@Command(
        name = "login",
        description = "Sign in through the identity provider. Later commands in this data directory run as that user.")
public final class LoginCommand implements Callable<Integer> {
    private static final int TIMEOUT_MINUTES = 5;

    @Spec
    private CommandSpec command;

    @Mixin
    private ConnectionOptions connection;

    @Option(
            names = "--port",
            paramLabel = "N",
            description = "The port of the redirect URI http://127.0.0.1:N/ (default: ${DEFAULT-VALUE}).")
    private int port = 7399;

    /** {@code gridshed logout}. */
    @Command(name = "logout", description = "End and delete the sign-in that 'login' saved.")
    public static final class Logout implements Callable<Integer> {
        @Spec
        private CommandSpec command;

        @Mixin
        private ConnectionOptions connection;

        @Override
        public Integer call() throws IOException {
            try {
                connection.getSignOnFile().endSignIn(connection.getAuthorityFile());
            } catch (ProblemException | InvalidInputException e) {
                command.commandLine()
                        .getErr()
                        .println("gridshed: The saved sign-in is deleted, but the center has not ended it: "
                                + e.getMessage());
            }
            return ExitStatus.SUCCESS;
        }
    }

    @Override
    public Integer call() throws IOException {
        Checks.checkInput(port >= 0 && port <= 65_535, "--port=" + port + " must be from 0 to 65535");
        List<URI> nodes = connection.getNodes();
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral(ClusterLayout.LOOPBACK_ADDRESS), port), 0);
        server.start();
        try (OperatorClient client = SignOnFile.createAnonymousClient(nodes, connection.getAuthorityFile())) {
            SignOn.CodeRequest code = awaitCode(client, server);
            Instant now = SystemTimeSource.INSTANCE.getInstant();
            SignOn.Grant grant = client.sendRequest(
                    ApiRequest.createRequest("POST", SignOn.TOKENS_PATH).withJson(code), SignOn.Grant.class);
            connection.getSignOnFile().saveGrant(nodes, grant, now);
            command.commandLine()
                    .getOut()
                    .printf(
                            "Signed in as %s with role=%s%n",
                            grant.principal().name(), grant.principal().role())
                    .flush();
            return ExitStatus.SUCCESS;
        } catch (ProblemException e) {
            command.commandLine().getErr().println("gridshed: " + e.getMessage());
            return ExitStatus.FAILURE;
        } finally {
            server.stop(0);
        }
    }

    private SignOn.CodeRequest awaitCode(OperatorClient client, HttpServer server) {
        String redirectUri = "http://%s:%s/"
                .formatted(ClusterLayout.LOOPBACK_ADDRESS, server.getAddress().getPort());
        SignOn.Authorization authorization = client.sendRequest(
                ApiRequest.createRequest("POST", SignOn.AUTHORIZATIONS_PATH)
                        .withJson(new SignOn.AuthorizationRequest(redirectUri)),
                SignOn.Authorization.class);
        var redirect = new CompletableFuture<Optional<HttpUrl>>();
        server.createContext("/", exchange -> {
            HttpUrl url = HttpUrl.get(redirectUri)
                    .newBuilder()
                    .encodedQuery(exchange.getRequestURI().getRawQuery())
                    .build();
            boolean isExpected = authorization.state().equals(url.queryParameter("state"));
            sendText(
                    exchange,
                    isExpected
                            ? "Close this tab, and return to the terminal."
                            : "This is not the sign-in that the terminal started.");
            if (isExpected) {
                redirect.complete(Optional.of(url));
            }
        });
        command.commandLine()
                .getErr()
                .printf("Open this address in a browser on this machine:%n%s%n", authorization.url())
                .flush();
        HttpUrl url = redirect.completeOnTimeout(Optional.empty(), TIMEOUT_MINUTES, TimeUnit.MINUTES)
                .join()
                .orElseThrow(() -> ProblemType.UNAUTHENTICATED.createException(
                        "Nobody signed in within " + TIMEOUT_MINUTES + " minutes"));
        String code = url.queryParameter("code");
        if (code == null) {
            throw ProblemType.UNAUTHENTICATED.createException(
                    "The identity provider refused the sign-in with error=" + url.queryParameter("error"));
        }
        return new SignOn.CodeRequest(code, authorization.codeVerifier(), redirectUri);
    }

    private static void sendText(HttpExchange exchange, String text) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "text/plain");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(text.getBytes(UTF_8));
        }
    }
}
