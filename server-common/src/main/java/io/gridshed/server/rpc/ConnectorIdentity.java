package io.gridshed.server.rpc;

import static java.util.Objects.requireNonNull;

import io.gridshed.client.config.ConnectorConfig;
import io.grpc.Context;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** A connector process, as its certificate names it. The subject does not start with a common name, so no port takes it for a node. */
public record ConnectorIdentity(String connectorName, String processId) {
    static final Context.Key<ConnectorIdentity> CALLER_KEY = Context.key("connector");

    private static final Pattern SUBJECT = Pattern.compile("UID=([a-z0-9-]+),OU=([a-z0-9-]+)(,CN=[^,]+)?");
    private static final int MAX_COMMON_NAME_LENGTH = 64;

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

    /** A charger compares the common name with the host that it has dialed. */
    public X500Principal toSubject(String publicHost) {
        String commonName = publicHost.length() > MAX_COMMON_NAME_LENGTH ? "" : ",CN=" + Rdn.escapeValue(publicHost);
        return new X500Principal("UID=" + processId + ",OU=" + connectorName + commonName);
    }

    boolean isListed(List<ConnectorConfig> connectors) {
        return connectors.stream()
                .filter(connector -> connector.name().equals(connectorName))
                .flatMap(connector -> connector.processes().stream())
                .anyMatch(process -> process.id().equals(processId));
    }
}
