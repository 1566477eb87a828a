package io.gridshed.server.rpc;

import static java.util.Objects.requireNonNull;

import io.gridshed.client.config.ConnectorConfig;
import io.grpc.Context;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** A connector process, as its certificate names it. The subject has no common name, so no port takes it for a node. */
public record ConnectorIdentity(String connectorName, String processId) {
    static final Context.Key<ConnectorIdentity> CALLER_KEY = Context.key("connector");

    private static final Pattern SUBJECT = Pattern.compile("UID=([a-z0-9-]+),OU=([a-z0-9-]+)");

    /** Returns the caller of the present call to a method for connectors. */
    public static ConnectorIdentity getCaller() {
        return requireNonNull(CALLER_KEY.get());
    }

    static Optional<ConnectorIdentity> findPeer(@Nullable SSLSession session) {
        try {
            Matcher subject = SUBJECT.matcher(
                    session == null ? "" : session.getPeerPrincipal().getName());
            return subject.matches()
                    ? Optional.of(new ConnectorIdentity(subject.group(2), subject.group(1)))
                    : Optional.empty();
        } catch (SSLPeerUnverifiedException _) {
            return Optional.empty();
        }
    }

    public X500Principal toSubject() {
        return new X500Principal("UID=" + processId + ",OU=" + connectorName);
    }

    boolean isListed(List<ConnectorConfig> connectors) {
        return connectors.stream()
                .filter(connector -> connector.name().equals(connectorName))
                .flatMap(connector -> connector.processes().stream())
                .anyMatch(process -> process.id().equals(processId));
    }
}
