package io.gridshed.client.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.auth.Role;
import io.gridshed.proto.center.AuditRecord;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a role may learn indirectly about who is exempt. */
class RedactionTest {
    @Test
    void hidesTheIdempotencyKeyOfAnExemptionFromAViewer() {
        AuditRecord record = AuditRecord.newBuilder()
                .setAction("add_exemption")
                .setRequestId("exempt-home-17")
                .build();
        var subject = new AuditEntry.Subject(List.of(), List.of(), List.of(), List.of(), List.of());

        assertThat(AuditEntry.fromRecord(record, subject, Role.VIEWER).requestId())
                .isEmpty();
        assertThat(AuditEntry.fromRecord(record, subject, Role.DISPATCHER).requestId())
                .isEqualTo("exempt-home-17");
    }

    @Test
    void showsAViewerOneCauseForTheReleasesOfRoundsExemptionsAndOptOuts() {
        assertThat(listCauses(Role.VIEWER)).containsExactly("release", "release", "release", "cancel");
        assertThat(listCauses(Role.DISPATCHER)).containsExactly("round", "exemption", "opt_out", "cancel");
    }

    private static List<String> listCauses(Role role) {
        return Stream.of("round", "exemption", "opt_out", "cancel")
                .map(cause -> new DeviceDetails.Command(1, 1, Instant.EPOCH, Instant.EPOCH, "E1", false, cause))
                .map(command -> command.redactFor(role).cause())
                .toList();
    }
}
