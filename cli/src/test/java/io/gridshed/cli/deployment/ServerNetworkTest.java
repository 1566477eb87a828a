package io.gridshed.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.server.cluster.ClusterLayout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ServerNetworkTest {
    private static final int LONG_TIMEOUT_MILLIS = 30_000;
    private static final int SILENCE_MILLIS = 200;

    private ServerNetwork network;
    private Socket center;
    private Socket region;

    @BeforeEach
    void connectCenterToRegion(@TempDir Path directory) throws IOException {
        ClusterConfig config = ServerNetwork.assignHostNames(
                new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts());
        network = ServerNetwork.startNetwork(config, directory, (_, _) -> Duration.ofMillis(2));
        assertThat(directory.resolve("center-1")).content().contains("127.1.0.1 north-1.gridshed.test");
        int port = config.getNode("north-1").getPort(NodePort.RPC);
        try (var listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            center = new Socket("127.1.0.1", port);
            region = listener.accept();
        }
    }

    @AfterEach
    void closeNetwork() throws IOException {
        center.close();
        region.close();
        network.close();
    }

    @Test
    void holdsOneDirectionUntilThePartitionHeals() throws IOException {
        network.setPartitioned(List.of("center-1"), List.of("north-1"), true);
        center.getOutputStream().write(1);
        region.getOutputStream().write(2);

        assertThat(readByte(center, LONG_TIMEOUT_MILLIS)).isEqualTo(2);
        assertThatThrownBy(() -> readByte(region, SILENCE_MILLIS)).isInstanceOf(SocketTimeoutException.class);
        network.healLinks();
        assertThat(readByte(region, LONG_TIMEOUT_MILLIS)).isEqualTo(1);
    }

    @Test
    void hidesAPowerCutUntilPowerReturns() throws IOException {
        network.silenceNode("north-1");
        region.close();

        assertThatThrownBy(() -> readByte(center, SILENCE_MILLIS)).isInstanceOf(SocketTimeoutException.class);
        network.connectNode("north-1");
        assertThat(readByte(center, LONG_TIMEOUT_MILLIS)).isEqualTo(-1);
    }

    private static int readByte(Socket socket, int timeoutMillis) throws IOException {
        socket.setSoTimeout(timeoutMillis);
        return socket.getInputStream().read();
    }
}
