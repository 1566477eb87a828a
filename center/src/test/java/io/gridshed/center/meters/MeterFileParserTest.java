package io.gridshed.center.meters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.centerstate.CenterState;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.premises.MeterBatch;
import io.gridshed.registry.results.ResultVersionChains;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MeterFileParserTest {
    private final CenterState state = new CenterState(new ResultVersionChains());

    @Test
    void completesAnInterruptedImportWhoseHomeHasUndatedMetersInTwoBatches() throws IOException {
        String file = IntStream.range(0, 600)
                .mapToObj("m%d,h%<d,a\n"::formatted)
                .collect(Collectors.joining("", "meter_id,home_id,account_id\n", "second,h0,a\n"));
        applyFirstBatch(file, 1);
        assertThat(state.getMeters().listHomePeriods("h0")).hasSize(1);

        assertThatThrownBy(() -> applyFirstBatch(file, 2)).hasMessageContainingAll("line 602", "Add a start column");
        applyFirstBatch(file, 1);

        assertThat(state.getMeters().listHomePeriods("h0")).hasSize(2);
    }

    private void applyFirstBatch(String file, long fileHash) throws IOException {
        try (CsvReader reader = CsvReader.openReader(
                new ByteArrayInputStream(file.getBytes(UTF_8)), "meters.csv", MeterFileParser.REQUIRED_COLUMNS)) {
            var parser = new MeterFileParser(
                    reader, state.getMeters(), state.getDirectory(), ZoneOffset.UTC, /* nowMillis= */ 1);
            var batches = new ByteArrayOutputStream();
            parser.parseRows(batches);
            parser.checkUndatedMeters(fileHash);
            MeterBatch batch = MeterBatch.parseDelimitedFrom(new ByteArrayInputStream(batches.toByteArray()));
            state.getMeters().applyBatch(batch.toBuilder().setFileHash(fileHash).build(), /* nowMillis= */ 1);
        }
    }
}
