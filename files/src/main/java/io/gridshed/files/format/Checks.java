package io.gridshed.files.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks of request fields. Each throws {@link InvalidInputException} with the field's JSON name and value. */
public final class Checks {
    /** The most identifiers in one request. A request of that size fits in one log entry. */
    public static final int MAX_ID_COUNT = 40_000;

    public static final int MAX_ID_BYTES = 64;

    /** Every time in a request is before this. */
    public static final Instant MAX_TIME = Instant.parse("2099-01-01T00:00:00Z");

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:@-]{0,63}");
    private static final Pattern IDEMPOTENCY_KEY = Pattern.compile("[!-~]{1,128}");
    private static final int MAX_TEXT_LENGTH = 500;
    private static final Instant MIN_TIME = Instant.parse("2000-01-01T00:00:00Z");

    private Checks() {}

    public static void checkInput(boolean condition, String message) {
        if (!condition) {
            throw new InvalidInputException(message);
        }
    }

    /** Checks an identifier that appears in URLs. */
    public static void checkName(String field, @Nullable String value) {
        if (value != null && !NAME.matcher(value).matches()) {
            throw new InvalidInputException(
                    "%s='%s' must be 1 to 64 letters, digits or the characters ._:@- and start with a letter or digit"
                            .formatted(field, InvalidInputException.truncateValue(value)));
        }
    }

    public static void checkPresent(String field, @Nullable Object value) {
        checkInput(value != null, field + " is required");
    }

    public static void checkText(String field, @Nullable String value) {
        checkInput(
                value == null || value.length() <= MAX_TEXT_LENGTH,
                field + " must have at most " + MAX_TEXT_LENGTH + " characters");
    }

    public static void checkRange(String field, @Nullable Number value, double min, double max) {
        if (value != null && !(value.doubleValue() >= min && value.doubleValue() <= max)) {
            throw new InvalidInputException(
                    "%s=%s must be from %s to %s".formatted(field, value, formatNumber(min), formatNumber(max)));
        }
    }

    public static void checkDecimal(String field, @Nullable BigDecimal value, double min, double max, int maxScale) {
        checkRange(field, value, min, max);
        checkInput(
                value == null || value.stripTrailingZeros().scale() <= maxScale,
                "%s=%s has more than %d decimal places".formatted(field, value, maxScale));
    }

    public static void checkTime(String field, @Nullable Instant value) {
        checkInput(
                value == null || (value.isAfter(MIN_TIME) && value.isBefore(MAX_TIME)),
                field + "=" + value + " must be in the years 2000 to 2098");
    }

    /** Returns {@code ids} without repetitions. An absent list is empty. */
    public static List<String> normalizeIds(String field, @Nullable List<String> ids) {
        if (ids == null) {
            return List.of();
        }
        checkInput(
                ids.size() <= MAX_ID_COUNT,
                field + " has " + ids.size() + " elements; the limit per request is " + MAX_ID_COUNT);
        for (String id : ids) {
            if (id == null || id.isEmpty() || id.getBytes(UTF_8).length > MAX_ID_BYTES) {
                throw new InvalidInputException("Each element of %s must have 1 to %d bytes, but one is '%s'"
                        .formatted(field, MAX_ID_BYTES, InvalidInputException.truncateValue(String.valueOf(id))));
            }
        }
        return ids.stream().distinct().toList();
    }

    /** Composes the accents of a home, substation or feeder name, which systems encode in two ways. */
    public static String normalizeName(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFC);
    }

    /** Like {@link #normalizeIds}, for the names of homes, substations and feeders. */
    public static List<String> normalizeNames(String field, @Nullable List<String> names) {
        // Normalization can lengthen a name, so the limit is checked again.
        return normalizeIds(
                field,
                normalizeIds(field, names).stream().map(Checks::normalizeName).toList());
    }

    private static String formatNumber(double value) {
        return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }

    public static void checkIdempotencyKey(String key) {
        if (!IDEMPOTENCY_KEY.matcher(key).matches()) {
            throw new InvalidInputException("The idempotency key must be 1 to 128 ASCII characters without spaces");
        }
    }

    public static long parseInteger(String name, String text, long min, long max) {
        Long value = Longs.tryParse(text);
        if (value == null || value < min || value > max) {
            throw new InvalidInputException("%s='%s' must be an integer from %d to %d".formatted(name, text, min, max));
        }
        return value;
    }
}
