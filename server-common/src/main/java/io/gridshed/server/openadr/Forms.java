package io.gridshed.server.openadr;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The encoding of HTML forms and query strings. */
public final class Forms {
    public static final String MEDIA_TYPE = "application/x-www-form-urlencoded";

    private static final String BASIC_PREFIX = "Basic ";

    private Forms() {}

    /** @throws IllegalArgumentException if {@code text} is malformed or repeats a name */
    public static Map<String, String> parseForm(String text) {
        return ImmutableMap.copyOf(Maps.transformValues(
                Splitter.on('&')
                        .omitEmptyStrings()
                        .withKeyValueSeparator(Splitter.on('=').limit(2))
                        .split(text),
                value -> URLDecoder.decode(value, UTF_8)));
    }

    public static String formatForm(Multimap<String, String> parameters) {
        return parameters.entries().stream()
                .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), UTF_8))
                .collect(Collectors.joining("&"));
    }

    /**
     * Returns the form of an OAuth2 token request, with the {@code client_id} and {@code client_secret} of a Basic header.
     *
     * @throws IllegalArgumentException if either is malformed
     */
    public static Map<String, String> parseTokenRequest(String body, @Nullable String authorization) {
        Map<String, String> form = new HashMap<>(parseForm(body));
        if (authorization != null && authorization.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
            addBasicCredentials(
                    form, authorization.substring(BASIC_PREFIX.length()).strip());
        }
        return form;
    }

    private static void addBasicCredentials(Map<String, String> form, String encoded) {
        String credentials = new String(Base64.getDecoder().decode(encoded), UTF_8);
        // A principal may contain a colon, which not every client escapes. A token contains none.
        int separatorIndex = credentials.lastIndexOf(':');
        checkArgument(separatorIndex >= 0, "The credentials have no colon");
        form.put("client_id", URLDecoder.decode(credentials.substring(0, separatorIndex), UTF_8));
        form.put("client_secret", URLDecoder.decode(credentials.substring(separatorIndex + 1), UTF_8));
    }
}
