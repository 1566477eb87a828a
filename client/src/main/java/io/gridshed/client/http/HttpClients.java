package io.gridshed.client.http;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.ReloadingTrustManager;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.SocketFactory;
import okhttp3.Dns;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import org.jspecify.annotations.Nullable;

/** The settings that all HTTP clients share. */
public final class HttpClients {
    private HttpClients() {}

    /** @param authorityFile has the only trusted certificates; null for those of the system */
    public static OkHttpClient.Builder createBuilder(@Nullable Path authorityFile, Dns dns) {
        Multiset<String> lookupCounts = ConcurrentHashMultiset.create();
        var builder = new OkHttpClient.Builder()
                .protocols(List.of(Protocol.HTTP_1_1))
                .followRedirects(false)
                .socketFactory(new NoDelaySocketFactory())
                // A paused node still accepts connections, so each new one starts at the name's next address.
                .dns(host -> {
                    List<InetAddress> addresses = new ArrayList<>(dns.lookup(host));
                    Collections.rotate(addresses, -lookupCounts.add(host, 1));
                    return addresses;
                });
        if (authorityFile != null) {
            var trustManager = new ReloadingTrustManager(authorityFile);
            builder.sslSocketFactory(KeyFiles.createClientContext(trustManager).getSocketFactory(), trustManager);
        }
        return builder;
    }

    /** With Nagle's algorithm, a request waits up to 40 ms for the acknowledgement of the write before it. */
    private static final class NoDelaySocketFactory extends SocketFactory {
        @Override
        public Socket createSocket() throws IOException {
            var socket = new Socket();
            socket.setTcpNoDelay(true);
            return socket;
        }

        @Override
        public Socket createSocket(String host, int port) throws IOException {
            return getDefault().createSocket(host, port);
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress localHost, int localPort) throws IOException {
            return getDefault().createSocket(host, port, localHost, localPort);
        }

        @Override
        public Socket createSocket(InetAddress host, int port) throws IOException {
            return getDefault().createSocket(host, port);
        }

        @Override
        public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
                throws IOException {
            return getDefault().createSocket(host, port, localHost, localPort);
        }
    }
}
