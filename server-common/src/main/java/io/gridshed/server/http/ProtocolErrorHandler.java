package io.gridshed.server.http;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.client.http.Problem;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/** Answers with a problem when Jetty rejects a request before any route sees it, as for a malformed URI. */
final class ProtocolErrorHandler extends ErrorHandler {
    @Override
    protected void generateResponse(
            Request request,
            Response response,
            int code,
            @Nullable String message,
            @Nullable Throwable cause,
            Callback callback)
            throws IOException {
        String title = HttpStatus.getMessage(code);
        String detail = "The HTTP request is malformed or exceeds a limit: " + requireNonNullElse(message, title);
        var problem = new Problem("about:blank", title, code, detail, null, null, null);
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, Problem.MEDIA_TYPE);
        response.write(true, ByteBuffer.wrap(HttpServer.formatJson(problem)), callback);
    }
}
