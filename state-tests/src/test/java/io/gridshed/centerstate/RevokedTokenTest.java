package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.OperatorRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Entries that a node proposed before it had applied the revocation of their token. */
class RevokedTokenTest {
    private static final Restriction EXEMPTION =
            Restriction.newBuilder().setRestrictionId("x1").addDeviceIds("d1").build();

    private final CenterFixture center = new CenterFixture();

    @BeforeEach
    void enrollDevice() {
        center.importDevices("north", "h1", "d1");
        center.deliverAllItems();
    }

    @Test
    void centerIgnoresTheRequestAndLeavesItsKeyUnused() {
        revokeToken();

        assertThat(submitExemption("revoked").getIsTokenRevoked()).isTrue();
        assertThat(center.isExempt("north", "d1")).isFalse();

        assertThat(submitExemption("valid").getIsTokenRevoked()).isFalse();
        assertThat(center.isExempt("north", "d1")).isTrue();
    }

    @Test
    void centerKeepsADecisionFromBeforeTheRevocation() {
        Decision first = submitExemption("revoked");
        revokeToken();

        assertThat(submitExemption("revoked")).isEqualTo(first);
    }

    @Test
    void regionRejectsTheAction() {
        revokeToken();

        assertThat(applyLocalExemption("revoked")).isEqualTo(Rejection.REJECTION_TOKEN_REVOKED);
        assertThat(center.isExempt("north", "d1")).isFalse();

        assertThat(applyLocalExemption("valid")).isEqualTo(Rejection.REJECTION_NONE);
        assertThat(center.isExempt("north", "d1")).isTrue();
    }

    private void revokeToken() {
        center.submitRequest(OperatorRequest.newBuilder().setRevokeTokenId("revoked"));
        center.deliverAllItems();
    }

    private Decision submitExemption(String tokenId) {
        Decision decision = center.submitRequest(OperatorRequest.newBuilder()
                .setRequestId("key")
                .setTokenId(tokenId)
                .setAddRestriction(EXEMPTION));
        center.deliverAllItems();
        return decision;
    }

    private Rejection applyLocalExemption(String tokenId) {
        CellStateMachine cell = center.getCell("north");
        LocalAction.Builder action = LocalAction.newBuilder()
                .setRequestId("key")
                .setPrincipal("operator")
                .setTokenId(tokenId)
                .setAddRestriction(EXEMPTION);
        return cell.applyEntry(
                        cell.getAppliedIndex() + 1,
                        CellStateMachine.createEntry(center.nowMillis)
                                .setLocalAction(action)
                                .build())
                .getRejection();
    }
}
