package io.gridshed.connector.ocpp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import io.gridshed.connector.api.FakeCellLink;
import io.gridshed.protocol.message.DeviceType;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Collections;
import java.util.Scanner;
import okhttp3.tls.HandshakeCertificates;
import okhttp3.tls.HeldCertificate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OcppServerTest {
    private static final String KEY = "6162636465666768696a6b6c6d6e6f70";

    private final HeldCertificate certificate = new HeldCertificate.Builder().build();
    private final FakeCellLink link = new FakeCellLink(System::currentTimeMillis);
    private OcppServer server;

    @BeforeEach
    void startServer() throws IOException {
        link.enrollDevice(ChargerFixture.createProfile("c1", DeviceType.EV_CHARGER), KEY);
        link.enrollDevice(ChargerFixture.createProfile("c 2/a+b:c", DeviceType.EV_CHARGER), "00".repeat(16));
        link.enrollDevice(ChargerFixture.createProfile("heater", DeviceType.WATER_HEATER), KEY);
        server = new OcppServer(
                new OcppContext(link, OcppSettings.DEFAULTS, 300, new SimpleMeterRegistry()),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Suppliers.ofInstance(
                        SslContextBuilder.forServer(certificate.keyPair().getPrivate(), certificate.certificate())
                                .build()));
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    101 | /ocpp/c1             | c1:6162636465666768696a6b6c6d6e6f70        | ocpp1.6
    101 | /ocpp/c1             | c1:6162636465666768696A6B6C6D6E6F70        | ocpp2.1, ocpp2.0.1
    101 | /ocpp/c1             | c1:abcdefghijklmnop                        | ocpp1.6
    101 | /ocpp//c1            | c1:abcdefghijklmnop                        | ocpp1.6
    101 | /ocpp/c%202%2Fa+b:c  | c 2/a+b:c:00000000000000000000000000000000 | ocpp1.6
    401 | /ocpp/c1             | c 2/a+b:c:00000000000000000000000000000000 | ocpp1.6
    401 | /ocpp/c1             | c1:00000000000000000000000000000000        | ocpp1.6
    401 | /ocpp/c1             | c1:                                        | ocpp1.6
    401 | /ocpp/c3             | c3:abcdefghijklmnop                        | ocpp1.6
    403 | /ocpp/heater         | heater:abcdefghijklmnop                    | ocpp1.6
    404 | /c1                  | c1:abcdefghijklmnop                        | ocpp1.6
    400 | /ocpp/c1             | c1:abcdefghijklmnop                        | ocpp1.5
    """)
    void answersAnUpgrade(int expectedStatus, String path, String login, String subprotocols) throws IOException {
        assertThat(requestUpgrade(path, login, subprotocols)).startsWith("HTTP/1.1 " + expectedStatus);
    }

    @Test
    void doesNotReportAWrongPasswordWhileTheCellIsUnavailable() throws IOException {
        link.setAvailable(false);
        assertThat(requestUpgrade("/ocpp/c1", "c1:" + KEY, "ocpp1.6")).startsWith("HTTP/1.1 503");
    }

    @Test
    void answersTheLastMessageOfALongCharge() throws IOException {
        String sample = ScriptedCharger.formatSample(ChargerFixture.START_MILLIS, 1000, "Sample.Periodic");
        byte[] call = "[2,\"stop\",\"StopTransaction\",{\"transactionData\":%s}]"
                .formatted(Collections.nCopies(10_000, sample))
                .getBytes(UTF_8);
        try (Socket socket = sendUpgrade("/ocpp/c1", "c1:" + KEY, "ocpp1.6")) {
            var scanner = new Scanner(socket.getInputStream(), ISO_8859_1);
            assertThat(scanner.findWithinHorizon("HTTP/1.1 101", 0)).isNotNull();

            // A masked text frame with a 64-bit length and a masking key of 0.
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(14 + call.length)
                            .putShort((short) 0x81ff)
                            .putLong(call.length)
                            .putInt(0)
                            .put(call)
                            .array());

            assertThat(scanner.findWithinHorizon("\\[3,\"stop\"", 0)).isNotNull();
        }
    }

    private String requestUpgrade(String path, String login, String subprotocols) throws IOException {
        try (Socket socket = sendUpgrade(path, login, subprotocols)) {
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
        }
    }

    private Socket sendUpgrade(String path, String login, String subprotocols) throws IOException {
        var trust = new HandshakeCertificates.Builder()
                .addTrustedCertificate(certificate.certificate())
                .build();
        Socket socket = trust.sslSocketFactory().createSocket(InetAddress.getLoopbackAddress(), server.getPort());
        socket.setSoTimeout(60_000);
        socket.getOutputStream()
                .write("""
        GET %s HTTP/1.1
        Host: localhost
        Connection: Upgrade
        Upgrade: websocket
        Sec-WebSocket-Version: 13
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==
        Sec-WebSocket-Protocol: %s
        Authorization: Basic %s

        """.formatted(path, subprotocols, Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
                        .replace("\n", "\r\n")
                        .getBytes(UTF_8));
        return socket;
    }
}
