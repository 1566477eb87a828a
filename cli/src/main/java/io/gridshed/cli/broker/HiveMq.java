package io.gridshed.cli.broker;

import com.google.common.io.Resources;
import com.google.common.xml.XmlEscapers;
import io.gridshed.cli.bench.ProcessMemory;
import io.gridshed.client.config.KeyFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;

/** HiveMQ Community Edition, on this process's JDK, with the options of its own start script except remote JMX. */
record HiveMq(Path jarDirectory) implements Broker {
    private static final String LAUNCHER_FILE = "HiveMqLauncher.java";
    private static final String KEY_STORE_PASSWORD = "benchmark";

    @Override
    public List<String> prepareCommand(Path directory, TlsListener listener) throws IOException {
        Path keyStoreFile = directory.resolve("listener.jks");
        writeKeyStore(keyStoreFile, listener);
        Files.writeString(directory.resolve("config.xml"), """
                <hivemq>
                  <listeners><tls-tcp-listener>
                    <port>%s</port><bind-address>%s</bind-address>
                    <tls><keystore>
                      <path>%s</path><password>%s</password><private-key-password>%4$s</private-key-password>
                    </keystore></tls>
                  </tls-tcp-listener></listeners>
                  <mqtt><queued-messages><max-queue-size>%5$s</max-queue-size></queued-messages></mqtt>
                  <persistence><mode>in-memory</mode></persistence>
                  <anonymous-usage-statistics><enabled>false</enabled></anonymous-usage-statistics>
                </hivemq>
                """.formatted(
                        listener.address().getPort(),
                        listener.address().getHostString(),
                        XmlEscapers.xmlContentEscaper().escape(keyStoreFile.toString()),
                        KEY_STORE_PASSWORD,
                        MAX_QUEUE_LENGTH));
        Path launcherFile = Files.write(
                directory.resolve(LAUNCHER_FILE),
                Resources.toByteArray(Resources.getResource(HiveMq.class, LAUNCHER_FILE)));
        return List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.net.preferIPv4Stack=true",
                "-Dhivemq.home=" + directory,
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "--add-opens=jdk.management/com.sun.management.internal=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--class-path",
                jarDirectory.toAbsolutePath().resolve("*").toString(),
                launcherFile.toString(),
                directory.toString());
    }

    @Override
    public long measureAllocatedBytes(ProcessHandle process) throws IOException {
        return ProcessMemory.measureAllocatedBytes(process);
    }

    private static void writeKeyStore(Path file, TlsListener listener) throws IOException {
        char[] password = KEY_STORE_PASSWORD.toCharArray();
        try (OutputStream output = Files.newOutputStream(file)) {
            KeyFiles.createKeyStore(listener.certificateFile(), listener.keyFile(), password)
                    .store(output, password);
        } catch (GeneralSecurityException e) {
            throw new IOException("Cannot write the key store " + file + ": " + e, e);
        }
    }
}
