package io.gridshed.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** Delegates to {@code run-server.sh}, because the cache must be trained with the JVM options of a server. */
@Command(name = "create-aot-cache", description = "Train the JVM cache that shortens the start of a server.")
public final class CreateAotCacheCommand implements Callable<Integer> {
    /** The script reads JAVA_HOME, CLASSPATH and GRIDSHED_CACHE_DIR, which the launcher exports. */
    @Override
    public Integer call() throws IOException, InterruptedException {
        String script = Resources.toString(Resources.getResource(getClass(), "run-server.sh"), UTF_8);
        return new ProcessBuilder("bash", "-c", script, "run-server.sh", "--", "create-aot-cache")
                .inheritIO()
                .start()
                .waitFor();
    }
}
