package io.gridshed.files.csv;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The table in {@code known-columns.yaml}. Only a whole name or value decides a meaning. The lists of words only cause a question.
 *
 * @param descriptiveNames of the columns that say where or what a device is, and not whether it may be curtailed
 * @param featureWords in a name, say that its flags or codes are about equipment or billing
 * @param careWords may mark a protection in the name or values of a column that is neither descriptive nor unrelated
 * @param protectiveTerms may mark a protection wherever they occur
 * @param ambiguousWords may mark one in a name or value, unless the column's name has one of {@code unrelatedWords}
 * @param protectiveNameTerms may mark one wherever they occur in a name
 * @param ambiguousNameWords as {@code ambiguousWords}, in a name alone
 * @param ambiguousNameTerms the same, also within a word
 * @param statusTerms in a name without one of {@code unrelatedWords}, make {@code inactiveTerms} and the inactive values questionable
 */
public record KnownColumns(
        Map<String, Meaning> meanings,
        List<String> descriptiveNames,
        List<String> featureWords,
        List<String> careWords,
        List<String> protectiveTerms,
        List<String> protectiveNameTerms,
        List<String> ambiguousWords,
        List<String> ambiguousNameWords,
        List<String> ambiguousNameTerms,
        List<String> statusTerms,
        List<String> inactiveTerms,
        List<String> unrelatedWords) {
    public static final KnownColumns TABLE = readTable();

    private static final Pattern FLAG_AFFIXES = Pattern.compile("^(is|has)|(flag|indicator|ind|yn|status)$");
    private static final Pattern IDENTIFIER_SUFFIX = Pattern.compile("(id|no|num|number|code)$");

    /**
     * @param names the column names that have this meaning, besides its own
     * @param isFlag whether a name may also have an affix, as in {@code is_medical} or {@code Medical Flag}
     * @param values by result, the values that give it, besides the result itself
     */
    public record Meaning(
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> names,
            boolean isFlag,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> similarNames,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> similarWords,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, List<String>> values) {}

    /** Returns an empty entry for a meaning that the table lacks. */
    Meaning getMeaning(String meaning) {
        return meanings.getOrDefault(meaning, new Meaning(List.of(), false, List.of(), List.of(), Map.of()));
    }

    boolean isKnownName(String key, String meaning) {
        Meaning entry = getMeaning(meaning);
        String stem = entry.isFlag ? removeFlagAffixes(key) : key;
        return Stream.concat(Stream.of(meaning), entry.names.stream())
                .map(CsvHeader::toKey)
                .anyMatch(name -> name.equals(key) || name.equals(stem));
    }

    /** Such a name may end as that of an identifier does. */
    public boolean isDescriptiveName(String name) {
        String key = CsvHeader.toKey(name);
        return descriptiveNames.stream()
                .map(CsvHeader::toKey)
                .anyMatch(known -> known.equals(key)
                        || known.equals(IDENTIFIER_SUFFIX.matcher(key).replaceFirst("")));
    }

    /** Returns whether {@code text} is a known value of {@code meaning} that gives {@code result}. */
    public boolean hasResult(String meaning, String text, String result) {
        return result.equalsIgnoreCase(text)
                || getMeaning(meaning).values.getOrDefault(result, List.of()).stream()
                        .anyMatch(text::equalsIgnoreCase);
    }

    /** Returns the letters and digits of {@code name} in lower case, without the affixes of a flag: {@code ISMBLFLAG} gives {@code mbl}. */
    public static String removeFlagAffixes(String name) {
        return FLAG_AFFIXES.matcher(CsvHeader.toKey(name)).replaceAll("");
    }

    /** Returns whether the column {@code name} may be meant for {@code meaning}. */
    boolean isSimilarName(String name, String meaning) {
        Meaning entry = getMeaning(meaning);
        String key = CsvHeader.toKey(name);
        return isMisspelling(key, CsvHeader.toKey(meaning))
                || Lists.transform(entry.similarNames, CsvHeader::toKey)
                        .contains(IDENTIFIER_SUFFIX.matcher(key).replaceFirst(""))
                || matchWords(entry.similarWords).test(name.replaceAll("(?i)(?<=min|max)imum|(?<=temp)erature", ""));
    }

    /** Returns a test for text that has one of {@code phrases} as whole words, also in snake or camel case. */
    public static Predicate<String> matchWords(List<String> phrases) {
        String boundary = "(?:(?<!\\p{L})|(?!\\p{L})|(?<=\\p{Ll})(?=\\p{Lu})|(?=\\p{Lu}\\p{Ll}))";
        return Pattern.compile(boundary + joinPhrases(phrases) + boundary).asPredicate();
    }

    /** Returns a test for text that has one of {@code phrases}, also within a word. */
    public static Predicate<String> matchSubstrings(List<String> phrases) {
        return Pattern.compile(joinPhrases(phrases)).asPredicate();
    }

    private static String joinPhrases(List<String> phrases) {
        return phrases.isEmpty() ? "(?!)" : "(?i:" + String.join("|", phrases).replace(" ", "\\P{L}*+") + ")";
    }

    /** Returns whether the keys differ by one added, missing or replaced character, or by two transposed ones. */
    private static boolean isMisspelling(String key, String expectedKey) {
        int prefixLength = Strings.commonPrefix(key, expectedKey).length();
        int suffixLength = Strings.commonSuffix(key.substring(prefixLength), expectedKey.substring(prefixLength))
                .length();
        String actual = key.substring(prefixLength, key.length() - suffixLength);
        String expected = expectedKey.substring(prefixLength, expectedKey.length() - suffixLength);
        return Math.max(actual.length(), expected.length()) <= 1
                || (actual.length() == 2 && expected.contentEquals(new StringBuilder(actual).reverse()));
    }

    private static KnownColumns readTable() {
        try (InputStream input = KnownColumns.class.getResourceAsStream("known-columns.yaml")) {
            return Mappers.YAML.readValue(input, KnownColumns.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
