package io.gridshed.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.ProblemException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RequestAdmissionTest {
    private boolean isCongested;
    private final RequestAdmission admission = new RequestAdmission(() -> isCongested);
    private final ByteArrayOutputStream responses = new ByteArrayOutputStream();

    @Test
    void shedsPreviewsAboveTheLimitAndStillRunsChangesAndReads() throws IOException {
        Route.Handler respond = (_, output) -> output.write(1);

        // Nested handlers hold both permits.
        sendRequest(
                "POST",
                Permission.PREVIEW_EVENTS,
                (_, _) -> sendRequest("POST", Permission.PREVIEW_EVENTS, (_, _) -> {
                    assertThatExceptionOfType(ProblemException.class)
                            .isThrownBy(() -> sendRequest("POST", Permission.PREVIEW_EVENTS, respond))
                            .matches(failure -> failure.getProblem().status() == 429);
                    sendRequest("POST", Permission.DISPATCH_EVENTS, respond);
                    sendRequest("GET", Permission.READ_EVENTS, respond);
                }));
        sendRequest("POST", Permission.PREVIEW_EVENTS, respond);

        assertThat(responses.size()).isEqualTo(3);
    }

    @Test
    void runsOnlyOnePreviewWhileCongested() throws IOException {
        isCongested = true;
        Route.Handler respond = (_, output) -> output.write(1);

        sendRequest("POST", Permission.PREVIEW_EVENTS, (_, _) -> {
            assertThatExceptionOfType(ProblemException.class)
                    .isThrownBy(() -> sendRequest("POST", Permission.PREVIEW_EVENTS, respond))
                    .matches(failure -> failure.getProblem().status() == 429);
            sendRequest("POST", Permission.DISPATCH_EVENTS, respond);
            sendRequest("GET", Permission.READ_EVENTS, respond);
        });

        assertThat(responses.size()).isEqualTo(2);
    }

    private void sendRequest(String method, Permission permission, Route.Handler handler) throws IOException {
        admission
                .limitRoute(Route.defineRoute(method, "/", permission, "").respondWithStream(MediaTypes.JSON, handler))
                .handler()
                .handleRequest(null, responses);
    }
}
