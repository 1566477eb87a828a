package io.gridshed.client.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonMappingException;
import io.gridshed.files.format.Mappers;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChecksTest {
    private static final String DECOMPOSED_NAME = "Pen\u0303a";
    private static final String COMPOSED_NAME = "Pe\u00f1a";

    @Test
    void requestsComposeAccentsInNamesAsTheImportDoes() {
        var request = new ExemptionRequest(
                null, List.of(DECOMPOSED_NAME), List.of(DECOMPOSED_NAME, COMPOSED_NAME), null, null, null);

        assertThat(request.homeIds()).containsExactly(COMPOSED_NAME);
        assertThat(request.deviceIds()).containsExactly(DECOMPOSED_NAME);
        assertThat(Scope.ofFeeder(DECOMPOSED_NAME).feeders()).containsExactly(COMPOSED_NAME);
    }

    @Test
    void refusesANumberForANamedValue() {
        assertThatThrownBy(() -> Mappers.REQUEST_JSON.readValue(
                        "{\"kind\": 1, \"device_ids\": [\"d1\"]}", ExemptionRequest.class))
                .isInstanceOf(JsonMappingException.class);
    }
}
