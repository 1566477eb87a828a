package io.gridshed.cli.operator;

import static java.util.Objects.requireNonNull;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.console.Session;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that calls the operator API. It has the connection options and {@code --json}, and reports problems. */
public abstract class OperatorCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--json", description = "Print the API's JSON instead of text.")
    private boolean isJson;

    @Spec
    private @Nullable CommandSpec spec;

    private @Nullable LocalTimes times;

    /** Runs the command, and returns its {@link ExitStatus}. */
    protected abstract int runCommand(OperatorClient client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        try (OperatorClient client = connection.createClient()) {
            times = new LocalTimes(
                    () -> client.sendRequest(ApiRequest.createRequest("GET", "/v1/session"), Session.class));
            return runAndReportProblem(client);
        } finally {
            getOut().flush();
            getErr().flush();
        }
    }

    private int runAndReportProblem(OperatorClient client) throws IOException {
        try {
            return runCommand(client);
        } catch (InvalidInputException e) {
            throw new InvalidInputException(getTimes().localizeMessage(requireNonNull(e.getMessage())), e);
        } catch (ProblemException e) {
            getErr().println("gridshed: " + getTimes().localizeMessage(requireNonNull(e.getMessage())));
            return switch (e.getProblem().status()) {
                case 400, 404, 413, 422 -> ExitStatus.INVALID_INPUT;
                case 503, 504 -> ExitStatus.PENDING;
                default -> ExitStatus.FAILURE;
            };
        }
    }

    /** Prints {@code value} as JSON if {@code --json} is set, and else runs {@code textPrinter}. */
    protected final void printResult(Object value, Consumer<PrintWriter> textPrinter) throws IOException {
        if (isJson) {
            getOut().println(Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value));
        } else {
            textPrinter.accept(getOut());
        }
    }

    /** Refuses a {@code --site} that names a region of several cells. */
    protected final void checkSingleSite() {
        connection.checkSingleSite();
    }

    protected final boolean isJsonOutput() {
        return isJson;
    }

    protected final LocalTimes getTimes() {
        return requireNonNull(times);
    }

    protected final PrintWriter getOut() {
        return requireNonNull(spec).commandLine().getOut();
    }

    protected final PrintWriter getErr() {
        return requireNonNull(spec).commandLine().getErr();
    }
}
