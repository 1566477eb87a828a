package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Role;
import io.gridshed.client.auth.SignOn;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Keeps the OpenAPI files and the table of roles equal to what real nodes serve and enforce. Run with {@code
 * -Dgridshed.updateOpenApi=true} to rewrite them after a change of the API.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ApiDescriptionTest {
    private static final List<String> SITES = List.of("center", "north");

    private InProcessCluster cluster;

    private record Operation(
            String method, String path, @Nullable Permission permission) {
        boolean isPermitted(Role role) {
            return permission == null || role.hasPermission(permission);
        }

        String formatRoles() {
            return permission == null
                    ? "No token"
                    : Arrays.stream(Role.values())
                            .filter(this::isPermitted)
                            .map(role -> "`" + role + "`")
                            .collect(Collectors.joining(", "));
        }
    }

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory.resolve("cluster"), List.of("north"), 300);
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"center, openapi-center.json", "north, openapi-region.json"})
    void publishesTheServedOpenApiDescription(String site, String fileName) throws IOException {
        assertPublished(fileName, fetchOpenApi(site).toPrettyString() + "\n");
    }

    @Test
    void givesEveryOperationAUniqueIdentifier() {
        for (String site : SITES) {
            assertThat(fetchOpenApi(site).findValuesAsText("operationId"))
                    .hasSameSizeAs(listOperations(site))
                    .doesNotHaveDuplicates()
                    .allMatch(operationId -> operationId.matches("[a-z]\\p{Alnum}+"))
                    .contains("getEvents", "getEvent", "postEventCancel");
        }
    }

    @Test
    void publishesEveryRoleAgainstEveryRoute() throws IOException {
        var table = new StringBuilder("# Roles by route\n\n")
                .append(
                        "`ApiDescriptionTest` generates this table from the routes, and tests every role on every route.")
                .append(" [api.md](api.md#roles) describes the roles, and the fields that they cannot read.\n\n")
                .append("| Roles | Routes |\n|---|---|\n");
        SITES.stream()
                .flatMap(site -> listOperations(site).stream())
                .distinct()
                .sorted(Comparator.comparing(Operation::method))
                .collect(Collectors.groupingBy(Operation::formatRoles, TreeMap::new, Collectors.toList()))
                .forEach((roles, operations) ->
                        table.append("| %s | %s |\n".formatted(roles, formatRoutes(operations))));
        assertPublished("reference/roles.md", table.toString());
    }

    @ParameterizedTest
    @EnumSource
    void admitsARoleToExactlyTheRoutesOfItsColumn(Role role) throws IOException {
        String token = cluster.runForJson("token create tester --role", role)
                .get("token")
                .asText();
        for (String site : SITES) {
            try (OperatorClient client = cluster.createClient(site, token)) {
                for (Operation operation : listOperations(site)) {
                    assertThat(getErrorStatus(client, operation))
                            .as("%s at %s", operation, site)
                            .isEqualTo(operation.isPermitted(role) ? 400 : 403);
                }
            }
        }
    }

    @Test
    void requiresATokenOnAllButThePublicRoutes() {
        for (String site : SITES) {
            try (OperatorClient client = cluster.createClient(site, "not-a-token")) {
                assertThat(listOperations(site))
                        .filteredOn(operation -> getErrorStatus(client, operation) != 401)
                        .extracting(Operation::path)
                        .filteredOn(path -> !path.matches("/openadr3/3.1.0/auth/(server|token)|/v1/sign-on.*"))
                        .containsExactly("/health/live", "/health/ready", "/v1/openapi.json");
            }
        }
    }

    @Test
    void permitsReadOnlyRolesNoChange() {
        assertThat(SITES.stream().flatMap(site -> listOperations(site).stream()))
                .filteredOn(operation -> !operation.method().equals("GET")
                        && Stream.of(Role.VIEWER, Role.METRICS, Role.OPENADR_READER)
                                .anyMatch(operation::isPermitted))
                .extracting(Operation::path)
                .containsOnly(
                        "/v1/event-previews",
                        "/openadr3/3.1.0/auth/token",
                        SignOn.AUTHORIZATIONS_PATH,
                        SignOn.TOKENS_PATH,
                        SignOn.RENEWALS_PATH,
                        SignOn.REVOCATIONS_PATH);
    }

    /** An unknown query parameter is rejected after authorization and before the handler, so nothing changes. */
    private static int getErrorStatus(OperatorClient client, Operation operation) {
        ApiRequest request = ApiRequest.createRequest(
                        operation.method(), operation.path().replaceAll("\\{\\w+}", "1"))
                .withQuery("unknown", 1);
        return catchThrowableOfType(
                        ProblemException.class,
                        () -> client.openResponse(request).close())
                .getProblem()
                .status();
    }

    private static String formatRoutes(List<Operation> operations) {
        Map<String, String> methodsByPath = operations.stream()
                .collect(Collectors.toMap(
                        Operation::path, Operation::method, (first, second) -> first + "," + second, TreeMap::new));
        return methodsByPath.entrySet().stream()
                .map(entry -> "`" + entry.getValue() + " " + entry.getKey() + "`")
                .collect(Collectors.joining("<br>"));
    }

    private static void assertPublished(String fileName, String expected) throws IOException {
        Path file = Path.of("..", "docs", fileName);
        if (Boolean.getBoolean("gridshed.updateOpenApi")) {
            Files.writeString(file, expected);
        }
        assertThat(file)
                .as("%s is out of date; run this test with -Dgridshed.updateOpenApi=true", file)
                .hasContent(expected);
    }

    private List<Operation> listOperations(String site) {
        List<Operation> operations = new ArrayList<>();
        for (var path : fetchOpenApi(site).get("paths").properties()) {
            for (var method : path.getValue().properties()) {
                String permission = method.getValue().at("/security/0/bearer/0").asText();
                operations.add(new Operation(
                        method.getKey().toUpperCase(Locale.ROOT),
                        path.getKey(),
                        permission.isEmpty() ? null : Permission.valueOf(permission.toUpperCase(Locale.ROOT))));
            }
        }
        return operations;
    }

    private JsonNode fetchOpenApi(String site) {
        try (var client = OperatorClient.connectToSite(cluster.directory, site)) {
            return client.sendRequest(ApiRequest.createRequest("GET", "/v1/openapi.json"), JsonNode.class);
        }
    }
}
