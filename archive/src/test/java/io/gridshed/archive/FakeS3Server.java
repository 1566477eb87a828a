package io.gridshed.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.CharBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** A bucket in memory on loopback, with switches for a server's behavior. The JDK's HTTP server would overwrite the header {@code Date}. */
final class FakeS3Server implements Closeable {
    record StoredObject(byte[] content, Instant creationTime) {}

    private record Response(int statusCode, String body) {
        static Response createError(int statusCode, String code) {
            return new Response(statusCode, "<Error><Code>" + code + "</Code></Error>");
        }
    }

    final NavigableMap<String, StoredObject> objects = new ConcurrentSkipListMap<>();
    volatile boolean hasEmptyFirstPage;
    volatile boolean refusesEveryPut;
    volatile Duration clockOffset = Duration.ZERO;
    volatile Instant listedUntil = Instant.MAX;

    /** 409 precedes the write, and 500 follows it. */
    volatile int nextPutStatusCode;

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    FakeS3Server() throws IOException {
        Thread.startVirtualThread(() -> {
            while (!listener.isClosed()) {
                try (Socket socket = listener.accept()) {
                    serveRequest(socket);
                } catch (IOException _) {
                    // The client repeats its request, or the test has ended.
                }
            }
        });
    }

    S3Store openStore() {
        return new S3Store(
                new S3Store.Location(URI.create("http://127.0.0.1:" + listener.getLocalPort()), "local", "bucket", ""),
                "id",
                "secret");
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void serveRequest(Socket socket) throws IOException {
        var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
        var requestLine = Splitter.on(' ').splitToList(input.readLine());
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line = input.readLine(); !line.isEmpty(); line = input.readLine()) {
            headers.put(
                    line.substring(0, line.indexOf(':')),
                    line.substring(line.indexOf(':') + 1).strip());
        }
        CharBuffer body = CharBuffer.allocate(Integer.parseInt(headers.getOrDefault("Content-Length", "0")));
        while (body.hasRemaining() && input.read(body) >= 0) {}
        URI uri = URI.create(requestLine.get(1));
        String key = uri.getPath().replaceFirst("/bucket/?", "");
        Response response = switch (requestLine.getFirst()) {
            case "PUT" ->
                putObject(
                        key,
                        headers.containsKey("x-amz-decoded-content-length")
                                ? decodeChunk(body.flip().toString())
                                : body.flip().toString());
            case "DELETE" -> new Response(objects.remove(key) == null ? 204 : 200, "");
            default -> key.isEmpty() ? listObjects(uri.getRawQuery()) : getObject(key);
        };
        socket.getOutputStream()
                .write("HTTP/1.1 %d Status\r\nDate: %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(
                                response.statusCode(),
                                DateTimeFormatter.RFC_1123_DATE_TIME.format(
                                        Instant.now().plus(clockOffset).atOffset(ZoneOffset.UTC)),
                                response.body().length(),
                                response.body())
                        .getBytes(ISO_8859_1));
    }

    /** The objects of these tests fit one signed chunk. */
    private static String decodeChunk(String body) {
        int start = body.indexOf("\r\n") + 2;
        return body.substring(start, start + Integer.parseInt(body.substring(0, body.indexOf(';')), 16));
    }

    private Response putObject(String key, String content) {
        int statusCode = nextPutStatusCode;
        nextPutStatusCode = 0;
        if (statusCode == 409) {
            return Response.createError(409, "ConditionalRequestConflict");
        }
        boolean isCreated = !refusesEveryPut
                && objects.putIfAbsent(key, new StoredObject(content.getBytes(ISO_8859_1), Instant.now())) == null;
        if (statusCode == 500) {
            return Response.createError(500, "InternalError");
        }
        return isCreated ? new Response(200, "") : Response.createError(412, "PreconditionFailed");
    }

    private Response getObject(String key) {
        StoredObject object = objects.get(key);
        return object == null
                ? Response.createError(404, "NoSuchKey")
                : new Response(200, new String(object.content(), ISO_8859_1));
    }

    private Response listObjects(String rawQuery) {
        Map<String, String> query = Maps.transformValues(
                Splitter.on('&').withKeyValueSeparator('=').split(rawQuery), value -> URLDecoder.decode(value, UTF_8));
        String contents = hasEmptyFirstPage && !query.containsKey("continuation-token")
                ? "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"
                : objects.tailMap(query.getOrDefault("start-after", ""), false).entrySet().stream()
                        .filter(entry -> entry.getKey().startsWith(query.get("prefix"))
                                && !entry.getValue().creationTime().isAfter(listedUntil))
                        .map(entry -> "<Contents><Key>%s</Key><LastModified>%s</LastModified></Contents>"
                                .formatted(
                                        entry.getKey(),
                                        entry.getValue().creationTime().plus(clockOffset)))
                        .collect(Collectors.joining());
        return new Response(200, "<ListBucketResult>" + contents + "</ListBucketResult>");
    }
}
