import com.hivemq.embedded.EmbeddedHiveMQ;
import java.nio.file.Path;

/** Runs the embedded edition of HiveMQ, whose jars are not part of Gridshed, until standard input closes. */
void main(String[] arguments) throws Exception {
    Path home = Path.of(arguments[0]);
    EmbeddedHiveMQ.builder()
            .withConfigurationFolder(home)
            .withDataFolder(home.resolve("data"))
            .withExtensionsFolder(home.resolve("extensions"))
            .build()
            .start()
            .join();
    System.in.read();
    System.exit(0);
}
