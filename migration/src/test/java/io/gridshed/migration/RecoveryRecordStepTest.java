package io.gridshed.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.centerstate.Outbox;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryRecordStepTest {
    @Test
    void removesRecoveryRecordsAndKeepsOtherItems() throws IOException {
        var center = new ReleasedCenter();
        center.applyEntry(
                "regions: 'north' request { request_id: 'issue' token_id: 'admin' issue_token { token_id: 't1' role: 'viewer' } }");
        center.applyEntry("request { request_id: 'revoke' revoke_token_id: 't1' }");

        Outbox outbox = center.migrateState().getOutbox();

        assertThat(outbox.countChanges(List.of("north"), Long.MAX_VALUE)).isEqualTo(1);
        assertThat(outbox.findNextItem("north", 0).orElseThrow().getChange().hasRevokeTokens())
                .isTrue();
    }
}
