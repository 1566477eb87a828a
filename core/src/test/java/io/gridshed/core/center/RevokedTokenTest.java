package io.gridshed.core.center;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.center.proto.OperatorRequest;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.LocalAction;
import io.gridshed.core.region.proto.Rejection;
import io.gridshed.core.region.proto.Restriction;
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
        RegionStateMachine cell = center.getCell("north");
        LocalAction.Builder action = LocalAction.newBuilder()
                .setRequestId("key")
                .setPrincipal("operator")
                .setTokenId(tokenId)
                .setAddRestriction(EXEMPTION);
        return cell.applyEntry(
                        cell.getAppliedIndex() + 1,
                        RegionStateMachine.createEntry(center.nowMillis)
                                .setLocalAction(action)
                                .build())
                .getRejection();
    }
}
