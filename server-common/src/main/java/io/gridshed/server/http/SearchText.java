package io.gridshed.server.http;

import java.text.Normalizer;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The {@code search} parameter of a list: a substring of a field, in any letter case. Empty text matches all.
 *
 * @param relatedIds values that match a whole field in place of the text
 */
public record SearchText(String text, Set<String> relatedIds) {
    public static final String PARAMETER = "search";

    public SearchText {
        text = foldText(text.strip());
    }

    public SearchText(String text) {
        this(text, Set.of());
    }

    public static SearchText fromRequest(Request request) {
        return new SearchText(request.findQueryParameter(PARAMETER).orElse(""));
    }

    /** {@code fields} must hold nothing that the caller may not read, since a match reveals it. */
    public boolean matchesAny(Stream<String> fields) {
        return text.isEmpty() || fields.anyMatch(field -> foldText(field).contains(text) || relatedIds.contains(field));
    }

    private static String foldText(String text) {
        return Normalizer.normalize(text, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
    }
}
