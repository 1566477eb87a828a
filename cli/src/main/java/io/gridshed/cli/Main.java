package io.gridshed.cli;

import io.gridshed.cli.audit.AuditCommand;
import io.gridshed.cli.backup.ArchiveCommand;
import io.gridshed.cli.backup.BackupCommand;
import io.gridshed.cli.baseline.BaselineCommand;
import io.gridshed.cli.bench.BenchCommand;
import io.gridshed.cli.broker.BenchBrokersCommand;
import io.gridshed.cli.cluster.CertificateCommand;
import io.gridshed.cli.cluster.ClusterCommand;
import io.gridshed.cli.cluster.SecretCommand;
import io.gridshed.cli.cluster.ServerCommand;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.connector.ConnectorCommand;
import io.gridshed.cli.device.DeviceCommand;
import io.gridshed.cli.device.ExemptionCommand;
import io.gridshed.cli.device.HomeCommand;
import io.gridshed.cli.device.MappingCommand;
import io.gridshed.cli.device.ProgramCommand;
import io.gridshed.cli.device.VendorGroupCommand;
import io.gridshed.cli.event.EventCommand;
import io.gridshed.cli.event.FeederCommand;
import io.gridshed.cli.feed.WebhookCommand;
import io.gridshed.cli.fleet.FleetCommand;
import io.gridshed.cli.forecast.ForecastCommand;
import io.gridshed.cli.forecast.WeatherCommand;
import io.gridshed.cli.history.HistoryCommand;
import io.gridshed.cli.log.LogCommand;
import io.gridshed.cli.operator.DownloadCommand;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.payments.PaymentCommand;
import io.gridshed.cli.payments.ResourceCommand;
import io.gridshed.cli.process.CreateAotCacheCommand;
import io.gridshed.cli.readings.MeterCommand;
import io.gridshed.cli.readings.ReadingsCommand;
import io.gridshed.cli.region.RegionCommand;
import io.gridshed.cli.region.TelemetryCommand;
import io.gridshed.cli.results.ResultsCommand;
import io.gridshed.cli.results.SettlementCommand;
import io.gridshed.cli.scenario.DemoCommand;
import io.gridshed.cli.scenario.ScenarioCommand;
import io.gridshed.cli.simulate.SimulateCapacityCommand;
import io.gridshed.cli.simulate.SimulateCommand;
import io.gridshed.cli.token.LoginCommand;
import io.gridshed.cli.token.TokenCommand;
import io.gridshed.files.format.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IExitCodeGenerator;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of the {@code gridshed} command. */
@Command(
        name = "gridshed",
        description = "Sheds load across enrolled homes, and proves every kWh.",
        versionProvider = ManifestVersion.class,
        mixinStandardHelpOptions = true,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT)
public final class Main {
    /** What the JVM puts in place of bytes that it cannot decode. */
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ScenarioCommand.class,
            BenchCommand.class,
            BenchBrokersCommand.class,
            ClusterCommand.class,
            HistoryCommand.class,
            SimulateCommand.class,
            SimulateCapacityCommand.class,
            ServerCommand.class,
            ConnectorCommand.class,
            CreateAotCacheCommand.class,
            FleetCommand.class,
            EventCommand.class,
            ForecastCommand.class,
            WeatherCommand.class,
            DeviceCommand.class,
            HomeCommand.class,
            ExemptionCommand.class,
            ProgramCommand.class,
            PaymentCommand.class,
            ResourceCommand.class,
            SettlementCommand.class,
            WebhookCommand.class,
            FeederCommand.class,
            VendorGroupCommand.class,
            MappingCommand.class,
            RegionCommand.class,
            TelemetryCommand.class,
            TokenCommand.class,
            LoginCommand.class,
            LoginCommand.Logout.class,
            AuditCommand.class,
            ResultsCommand.class,
            BaselineCommand.class,
            MeterCommand.class,
            ReadingsCommand.class,
            ArchiveCommand.class,
            BackupCommand.class,
            CertificateCommand.class,
            SecretCommand.class,
            LogCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        configureLogging();
        try {
            System.exit(runCommand(arguments));
        } catch (UnsatisfiedLinkError e) {
            System.err.printf(
                    "gridshed: cannot load a native library: %s%nIt is extracted to java.io.tmpdir=%s. If that is mounted"
                            + " noexec, add -Djava.io.tmpdir=DIRECTORY to GRIDSHED_JAVA_OPTIONS and"
                            + " GRIDSHED_SERVER_JAVA_OPTIONS.%n",
                    String.valueOf(e.getMessage()).lines().findFirst().orElse(""),
                    System.getProperty("java.io.tmpdir"));
            System.exit(ExitStatus.FAILURE);
        }
    }

    static void configureLogging() {
        String logFormat = System.getenv().getOrDefault("GRIDSHED_LOG_FORMAT", "text");
        if (!List.of("text", "json").contains(logFormat)) {
            System.err.println("gridshed: GRIDSHED_LOG_FORMAT=" + logFormat + " must be text or json");
            System.exit(ExitStatus.INVALID_INPUT);
        }
        // gRPC logs through java.util.logging.
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
    }

    /** Returns the exit status. */
    static int runCommand(String[] arguments) {
        for (String argument : arguments) {
            if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                System.err.printf(
                        "gridshed: argument='%s' is not valid in the locale's encoding=%s. Set LC_ALL to the locale of its text.%n",
                        argument, System.getProperty("native.encoding"));
                return ExitStatus.INVALID_INPUT;
            }
        }
        CommandLine commandLine = createCommandLine(selectSubcommands(arguments));
        int exitStatus = commandLine.execute(arguments);
        // Neither stream throws, so a truncated export would otherwise look complete.
        if (commandLine.getOut().checkError() || System.out.checkError()) {
            System.err.println("gridshed: cannot write to standard output; the output is incomplete");
            if (exitStatus == ExitStatus.SUCCESS) {
                return mayChangeCluster(commandLine) ? ExitStatus.PENDING : ExitStatus.FAILURE;
            }
        }
        return exitStatus;
    }

    /** {@link ExitStatus#FAILURE} says that nothing changed, so a script would repeat such a command under a new key. */
    private static boolean mayChangeCluster(CommandLine commandLine) {
        Object command =
                commandLine.getParseResult().asCommandLineList().getLast().getCommand();
        return !(command instanceof DownloadCommand) && !(command instanceof ListCommand);
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(SUBCOMMANDS);
    }

    /** Returns only the subcommand that {@code arguments} name, if any: inspecting all takes half a second. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        return named.isEmpty() ? SUBCOMMANDS : named;
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        var commandLine = new CommandLine(new Main());
        subcommands.forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((failure, _) -> reportInvalidUsage(failure))
                .setExecutionExceptionHandler(Main::reportFailure);
    }

    /** Omits the options of a command, which would scroll the message off the screen. */
    private static int reportInvalidUsage(ParameterException failure) {
        CommandLine command = failure.getCommandLine();
        command.getErr().println("gridshed: " + failure.getMessage());
        UnmatchedArgumentException.printSuggestions(failure, command.getErr());
        command.getErr().print(command.getHelp().commandList());
        command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return ExitStatus.INVALID_INPUT;
    }

    /** Prints an expected failure as one line. Any other exception is a defect and keeps its stack trace. */
    private static int reportFailure(Exception failure, CommandLine command, ParseResult parseResult) throws Exception {
        int exitStatus = switch (failure) {
            case IExitCodeGenerator generator -> generator.getExitCode();
            case InvalidInputException _ -> ExitStatus.INVALID_INPUT;
            case IOException _, UncheckedIOException _ -> ExitStatus.FAILURE;
            default -> throw failure;
        };
        command.getErr().println("gridshed: " + describeFailure(failure));
        return exitStatus;
    }

    /** The messages of these two exceptions have only the path. */
    private static String describeFailure(Exception failure) {
        return switch (failure) {
            case NoSuchFileException missing -> missing.getFile() + ": no such file";
            case AccessDeniedException denied -> denied.getFile() + ": permission denied";
            default -> String.valueOf(failure.getMessage());
        };
    }
}
