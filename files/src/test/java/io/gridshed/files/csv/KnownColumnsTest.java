package io.gridshed.files.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KnownColumnsTest {
    private static final Path DOCUMENT = Path.of("../docs/reference/files.md");

    @Test
    void documentsEveryNameValueAndWordOfTheTable() throws IOException {
        assertThat(Files.readString(DOCUMENT))
                .contains(streamLists(Mappers.JSON.valueToTree(KnownColumns.TABLE))
                        .toList());
    }

    @Test
    void readsTheDocumentedMappingBackFromItsJson() throws IOException {
        String example = Files.readString(DOCUMENT).replaceFirst("(?s).*?```yaml(.*?)```.*", "$1");
        String json = Mappers.JSON.writeValueAsString(Mappers.YAML.readValue(example, ColumnMapping.class));

        assertThat(Mappers.JSON.writeValueAsString(Mappers.YAML.readValue(json, ColumnMapping.class)))
                .isEqualTo(json)
                .contains("{\"Y\":\"skip\"}", "MM/DD/YYYY", "[0-9A-Za-z]{15}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "columns: {Premise: home}",
                "columns: {Premise: }",
                "columns: {A B: ignore, a_b: home_id}",
                "constants: {home_id: h}",
                "units: {Load: hp}",
                "identifiers: {home_id: {pattern: '('}}"
            })
    void refusesAnInvalidMapping(String text) {
        assertThatThrownBy(() -> Mappers.YAML.readValue(text, ColumnMapping.class))
                .isInstanceOf(JsonProcessingException.class);
    }

    private static Stream<String> streamLists(JsonNode node) {
        return node.isArray()
                ? Stream.of(node.valueStream()
                        .map(JsonNode::asText)
                        .map(text -> text.isEmpty() ? "empty" : "`" + text + "`")
                        .collect(Collectors.joining(", ")))
                : node.valueStream().flatMap(KnownColumnsTest::streamLists);
    }
}
