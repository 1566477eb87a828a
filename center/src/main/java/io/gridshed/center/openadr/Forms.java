package io.gridshed.center.openadr;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Map;
import java.util.stream.Collectors;

/** The encoding of HTML forms and query strings. */
final class Forms {
    static final String MEDIA_TYPE = "application/x-www-form-urlencoded";

    private Forms() {}

    /** @throws IllegalArgumentException if {@code text} is malformed or repeats a name */
    static Map<String, String> parseForm(String text) {
        return ImmutableMap.copyOf(Maps.transformValues(
                Splitter.on('&')
                        .omitEmptyStrings()
                        .withKeyValueSeparator(Splitter.on('=').limit(2))
                        .split(text),
                value -> URLDecoder.decode(value, UTF_8)));
    }

    static String formatForm(Multimap<String, String> parameters) {
        return parameters.entries().stream()
                .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), UTF_8))
                .collect(Collectors.joining("&"));
    }
}
