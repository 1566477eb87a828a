package io.gridshed.replication;

import java.util.Optional;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Identifies the node at the other end of a connection with mutual TLS. */
public final class PeerCertificates {
    private static final String SUBJECT_PREFIX = "CN=";

    private PeerCertificates() {}

    /** A node's certificate has the subject {@code CN=NODE_ID}. */
    public static Optional<String> findNodeId(@Nullable SSLSession session) {
        try {
            String subject = session == null ? "" : session.getPeerPrincipal().getName();
            return subject.startsWith(SUBJECT_PREFIX)
                    ? Optional.of(subject.substring(SUBJECT_PREFIX.length()))
                    : Optional.empty();
        } catch (SSLPeerUnverifiedException _) {
            return Optional.empty();
        }
    }

    /** Returns the message for a caller whose site may not call {@code method}. */
    public static String describeDenial(String nodeId, Optional<String> callerId, String method) {
        return "The site of node=%s may not call method=%s on node=%s".formatted(callerId.orElse(""), method, nodeId);
    }

    /** Returns the message for a caller whose certificate {@code nodeId} refuses. */
    public static String describeRefusal(String nodeId, Optional<String> callerId) {
        return "The cluster.yaml of node=" + nodeId + " does not list node=" + callerId.orElse("")
                + ". If that node is new, install the current bundle on every host";
    }
}
