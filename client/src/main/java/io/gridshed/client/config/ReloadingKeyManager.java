package io.gridshed.client.config;

import java.net.Socket;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Presents the newest certificate of a process in each handshake, whichever issuers the peer names. */
public final class ReloadingKeyManager extends X509ExtendedKeyManager {
    /** An alias is an index, so that a handshake gets a matching key and chain although the files change during it. */
    private final List<TlsIdentity> identities = new CopyOnWriteArrayList<>();

    private final Supplier<String> newestAlias;

    public ReloadingKeyManager(Path certificateFile, Path keyFile) {
        newestAlias = TlsIdentity.followFiles(certificateFile, keyFile, identity -> {
            identities.add(identity);
            return Integer.toString(identities.size() - 1);
        });
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return identities.get(Integer.parseInt(alias)).chain().toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return identities.get(Integer.parseInt(alias)).key();
    }

    @Override
    public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
        return getServerAliases(keyType, issuers);
    }

    @Override
    public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
        String alias = findAlias(keyType);
        return alias == null ? null : new String[] {alias};
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return findAlias(keyTypes);
    }

    @Override
    public @Nullable String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return findAlias(keyTypes);
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return findAlias(keyType);
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return findAlias(keyType);
    }

    private @Nullable String findAlias(String... keyTypes) {
        return Arrays.asList(keyTypes).contains(KeyFiles.TLS_KEY_ALGORITHM) ? newestAlias.get() : null;
    }
}
