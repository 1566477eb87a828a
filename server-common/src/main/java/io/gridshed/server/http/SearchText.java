package io.gridshed.server.http;

import java.text.Normalizer;
import java.util.Locale;
import java.util.stream.Stream;

/** The {@code search} parameter of a list: a substring of a field, in any letter case. Empty text matches all. */
public record SearchText(String text) {
    public static final String PARAMETER = "search";

    public SearchText {
        text = foldText(text.strip());
    }

    public static SearchText fromRequest(Request request) {
        return new SearchText(request.findQueryParameter(PARAMETER).orElse(""));
    }

    /** {@code fields} must hold nothing that the caller may not read, since a match reveals it. */
    public boolean matchesAny(Stream<String> fields) {
        return text.isEmpty() || fields.anyMatch(field -> foldText(field).contains(text));
    }

    private static String foldText(String text) {
        return Normalizer.normalize(text, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
    }
}
