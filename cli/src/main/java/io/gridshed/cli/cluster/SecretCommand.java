package io.gridshed.cli.cluster;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.KeyStatus;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.cluster.SecretGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code secret} command group. It changes files only; a node reads them when it starts. */
@Command(
        name = "secret",
        description = "Rotate the device, token, results and backup secrets.",
        subcommands = SecretCommand.ShowStatus.class)
public final class SecretCommand {
    private static final String RESTART_STEP = "Install the bundles, and restart one node at a time, regions first.";

    /** Their ranges of key generations must fit in 31 bits. */
    private static final int MAX_DEVICE_SECRET_COUNT = 33;

    @Spec
    private CommandSpec command;

    @Command(name = "status", description = "Count the devices whose keys an earlier bundle can derive.")
    static final class ShowStatus extends OperatorCommand {
        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            KeyStatus status = client.sendRequest(ApiRequest.createRequest("GET", KeyStatus.PATH), KeyStatus.class);
            printResult(
                    status,
                    out -> TextTable.ofFields()
                            .addField("Devices whose keys need a rotation", status.outdatedKeyCount())
                            .addField("Of those, derivable at every site", status.sharedKeyCount())
                            .printTable(out, getTimes()));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(
            name = "rotate-all",
            description = "Rotate all four secrets. After an upgrade, this gives each site its own.")
    int rotateAllSecrets(@Mixin DataDirectoryOption dataDirectory) throws IOException {
        ClusterSecrets secrets = getSecrets(dataDirectory);
        addDeviceSecret(secrets);
        addSecret(secrets.getTokenSecretFile());
        addSecret(secrets.getBackupSecretFile());
        replaceResultsKeys(dataDirectory);
        return printNextSteps(
                RESTART_STEP + " Then create new tokens, run 'gridshed secret retire-token', give auditors the new"
                        + " results-public.pem, and replace the devices' keys with 'gridshed device rotate-key'.");
    }

    @Command(name = "rotate-device", description = "Add the secret for new devices and for 'device rotate-key'.")
    int rotateDeviceSecret(@Mixin DataDirectoryOption dataDirectory) throws IOException {
        addDeviceSecret(getSecrets(dataDirectory));
        return printNextSteps(RESTART_STEP + " A device keeps its key until 'gridshed device rotate-key'.");
    }

    @Command(name = "rotate-token", description = "Add the secret for new tokens. Earlier tokens stay valid.")
    int rotateTokenSecret(@Mixin DataDirectoryOption dataDirectory) throws IOException {
        addSecret(getSecrets(dataDirectory).getTokenSecretFile());
        return printNextSteps(RESTART_STEP + " Then create new tokens, and run 'gridshed secret retire-token'.");
    }

    @Command(
            name = "retire-token",
            description = "Invalidate the tokens from before the last rotation, and reissue admin.token.")
    int retireTokenSecrets(@Mixin DataDirectoryOption dataDirectory) throws IOException {
        ClusterSecrets secrets = getSecrets(dataDirectory);
        List<Secret> tokenSecrets = secrets.readTokenSecrets();
        Checks.checkInput(
                tokenSecrets.size() > 1, "There is no earlier secret. Run 'gridshed secret rotate-token' first.");
        var authority = new TokenAuthority(tokenSecrets);
        Path tokenFile = secrets.getAdministratorTokenFile();
        Principal administrator = authority
                .verifyToken(secrets.readAdministratorToken())
                .orElseThrow(() -> new InvalidInputException(tokenFile + " is not a token of this cluster"));
        SecretGenerator.writeSecret(tokenFile, authority.issueToken(administrator) + "\n");
        SecretGenerator.writeSecret(
                secrets.getTokenSecretFile(), KeyFiles.formatSecrets(List.of(tokenSecrets.getLast())));
        return printNextSteps(RESTART_STEP + " A node accepts earlier tokens until its restart.");
    }

    @Command(name = "rotate-results", description = "Replace the key that signs result versions.")
    int rotateResultsKey(@Mixin DataDirectoryOption dataDirectory) throws IOException {
        replaceResultsKeys(dataDirectory);
        return printNextSteps(RESTART_STEP + " Give auditors the new results-public.pem.");
    }

    @Command(name = "rotate-backup", description = "Add the secret for new backups. Earlier backups stay readable.")
    int rotateBackupSecret(@Mixin DataDirectoryOption dataDirectory) throws IOException {
        addSecret(getSecrets(dataDirectory).getBackupSecretFile());
        return printNextSteps(RESTART_STEP + " Then take a new backup.");
    }

    /** Refuses a node's bundle, where a new secret would reach no other node. */
    private static ClusterSecrets getSecrets(DataDirectoryOption dataDirectory) {
        ClusterSecrets secrets = dataDirectory.getClusterDirectory().getSecrets();
        Checks.checkInput(
                Files.exists(secrets.getAuthorityKeyFile()),
                secrets.getAuthorityKeyFile() + " does not exist. Run this in the administration directory.");
        return secrets;
    }

    private static void addDeviceSecret(ClusterSecrets secrets) throws IOException {
        Checks.checkInput(
                secrets.readDeviceSecrets().size() < MAX_DEVICE_SECRET_COUNT,
                secrets.getDeviceSecretFile() + " has the maximum of " + MAX_DEVICE_SECRET_COUNT + " secrets");
        addSecret(secrets.getDeviceSecretFile());
    }

    private static void replaceResultsKeys(DataDirectoryOption dataDirectory) throws IOException {
        ClusterSecrets secrets = getSecrets(dataDirectory);
        SecretGenerator.addResultsKeys(
                secrets, dataDirectory.getClusterDirectory().readConfig().getSiteNames());
        Files.deleteIfExists(secrets.getResultsKeyFile());
    }

    /** Refuses a missing or malformed file, because the new secret would then replace those in use. */
    private static void addSecret(Path file) throws IOException {
        KeyFiles.readSecrets(file);
        SecretGenerator.addRootSecret(file);
    }

    private int printNextSteps(String steps) {
        command.commandLine().getOut().println("Done. Update the offline copy of the secrets directory. " + steps);
        return ExitStatus.SUCCESS;
    }
}
