package io.gridshed.cell.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.gridshed.proto.results.AddPart;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PartWriterTest {
    private static final ByteString OLD_ROOT = ByteString.copyFromUtf8("old");
    private static final ByteString NEW_ROOT = ByteString.copyFromUtf8("new");
    private static final ByteString FULL_PAGE = ByteString.copyFrom(new byte[100_000]);

    @Test
    void appendsNothingBeforeTheFirstChangedPageAndEverythingFromThenOn() {
        List<AddPart> appended = new ArrayList<>();
        var writer = new PartWriter(
                7,
                (_, root, _) -> root.equals(OLD_ROOT),
                parts -> CompletableFuture.completedFuture(appended.addAll(parts.getPartsList())));

        writer.addPage(OLD_ROOT, FULL_PAGE);
        assertThat(appended).isEmpty();
        writer.addPage(NEW_ROOT, FULL_PAGE);
        assertThat(appended).hasSize(2);
        writer.addPage(OLD_ROOT, ByteString.EMPTY);

        assertThat(writer.commitParts(List.of())).isEqualTo(3);
        assertThat(appended).extracting(AddPart::getPartIndex).containsExactly(0, 1, 2);
    }

    @Test
    void failsIfAnEarlierAppendHasFailed() {
        var writer = new PartWriter(
                7, (_, _, _) -> false, _ -> CompletableFuture.failedFuture(new IllegalStateException("rejected")));
        writer.addPage(NEW_ROOT, FULL_PAGE);

        assertThatThrownBy(() -> writer.commitParts(List.of())).hasRootCauseMessage("rejected");
    }
}
