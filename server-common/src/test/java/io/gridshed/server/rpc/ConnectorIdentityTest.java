package io.gridshed.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.gridshed.replication.PeerCertificates;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.Test;

class ConnectorIdentityTest {
    private final ConnectorIdentity identity = new ConnectorIdentity("chargers", "chargers-north-1");

    @Test
    void namesItsPublicHostAndIsNoNodeOfThatName() {
        var subject = new X500Principal(identity.toSubject("north-1").getEncoded());

        assertThat(subject.getName()).contains("CN=north-1");
        assertThat(ConnectorIdentity.findPeer(createSession(subject))).contains(identity);
        assertThat(PeerCertificates.findNodeId(createSession(subject))).isEmpty();
    }

    @Test
    void acceptsACertificateWithoutACommonName() {
        assertThat(ConnectorIdentity.findPeer(createSession(new X500Principal("UID=chargers-north-1,OU=chargers"))))
                .contains(identity);
    }

    private static SSLSession createSession(X500Principal peer) {
        return Reflection.newProxy(SSLSession.class, (_, _, _) -> peer);
    }
}
