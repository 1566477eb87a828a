package io.gridshed.server.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.html.HtmlEscapers;
import com.google.common.io.Resources;
import io.gridshed.client.http.ProblemType;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URL;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The console's static files, from the {@code console} resource directory. They hold no data and need no token. */
public final class ConsoleFiles {
    /** Allows this node's own files and API alone. Trusted Types makes the browser refuse to parse a string as HTML. */
    public static final String CONTENT_SECURITY_POLICY = String.join(
            "; ",
            "default-src 'none'",
            "script-src 'self'",
            "style-src 'self'",
            "img-src 'self'",
            "connect-src 'self'",
            "base-uri 'none'",
            "form-action 'none'",
            "frame-ancestors 'none'",
            "require-trusted-types-for 'script'",
            "trusted-types 'none'");

    private static final Pattern FILE_PATH = Pattern.compile("([a-z]+/)*[a-z-]+\\.(html|svg|css|js)");

    private ConsoleFiles() {}

    public static List<Route> createRoutes(String site) {
        return List.of(
                Route.defineRoute("GET", "/", null, "Read a file of the console")
                        .respondWithStream(
                                "text/html; charset=utf-8",
                                (_, output) -> output.write(renderIndex(site).getBytes(UTF_8))),
                createRoute("/console/icon.svg", "image/svg+xml", _ -> "icon.svg"),
                createRoute(
                        "/console/styles/{file}",
                        "text/css; charset=utf-8",
                        request -> "styles/" + request.getPathParameter("file")),
                createRoute(
                        "/console/scripts/<file>",
                        "text/javascript; charset=utf-8",
                        request -> "scripts/" + request.getPathParameter("file")));
    }

    /** The sign-in form names the site before any request has a token. */
    private static String renderIndex(String site) throws IOException {
        return Resources.toString(Resources.getResource(ConsoleFiles.class, "/console/index.html"), UTF_8)
                .replace("{site}", HtmlEscapers.htmlEscaper().escape(site));
    }

    private static Route createRoute(String path, String mediaType, Function<Request, String> getFilePath) {
        return Route.defineRoute("GET", path, null, "Read a file of the console")
                .respondWithStream(mediaType, (request, output) -> copyFile(getFilePath.apply(request), output));
    }

    private static void copyFile(String filePath, OutputStream output) throws IOException {
        URL resource =
                FILE_PATH.matcher(filePath).matches() ? ConsoleFiles.class.getResource("/console/" + filePath) : null;
        if (resource == null) {
            throw ProblemType.NOT_FOUND.createException("The console has no file " + filePath);
        }
        Resources.copy(resource, output);
    }
}
