package io.gridshed.simulator.fleet;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.CredentialsRequest;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.ImportReport;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.server.registry.DeviceFileWriter;
import io.gridshed.server.registry.RegistryReader.EnrolledDevice;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.fleet.population.Feeder;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.settings.Transport;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Enrolls a population through the operator API, as a utility would. Repeating it changes nothing. */
public final class Enrollment {

    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final int LINES_PER_WRITE = 1000;
    private static final int DEVICES_PER_BLOCK = 65_536;

    private Enrollment() {}

    /**
     * Imports the devices, and registers their exemptions and opt-outs.
     *
     * @param workDirectory receives the device file
     * @param progressListener receives one line of text at a time
     * @return the time from the start of the upload until every region had confirmed the import
     */
    public static Duration enrollFleet(
            Population population, OperatorClient client, Path workDirectory, Consumer<String> progressListener)
            throws IOException {
        Path deviceFile = Files.createDirectories(workDirectory).resolve("enrolled-devices.csv");
        writeDeviceFile(population, deviceFile);
        Stopwatch importTime = Stopwatch.createStarted();
        ImportReport report = client.importDevices(
                deviceFile,
                false,
                progress -> progressListener.accept(String.format(
                        Locale.ROOT,
                        "Imported %,d of %,d devices",
                        progress.committedCount(),
                        population.getDeviceCount())));
        importTime.stop();
        if (report.outcome() != Outcome.ACKNOWLEDGED) {
            throw new IOException("The import of " + deviceFile + " was not acknowledged: " + report);
        }
        addExemptions(client, ExemptionKind.EXEMPTION, population.listDeviceIds(population::isExempt));
        addExemptions(client, ExemptionKind.OPT_OUT, population.listDeviceIds(population::isOptedOut));
        return importTime.elapsed();
    }

    /** Simulated devices in a production cluster would add their shed to real events and results. */
    public static void checkClusterIsForSimulation(OperatorClient client) {
        if (client.getHealth().regions().stream()
                .allMatch(region -> requireNonNullElse(region.deviceCount(), 0) == 0)) {
            return;
        }
        try {
            client.getDevice(Population.formatDeviceId(0));
        } catch (ProblemException e) {
            throw new InvalidInputException(
                    "A simulated fleet needs a cluster that is empty or already has one. " + e.getMessage(), e);
        }
    }

    /** Writes the credentials of a shard's devices to a new file that only its owner can read, and returns it. */
    public static Path exportCredentials(Population population, Shard shard, OperatorClient client, Path workDirectory)
            throws IOException {
        List<CredentialsRequest> requests = shard.equals(Shard.WHOLE_FLEET)
                        && population.getDefinition().fleet().permanentlyOfflineFraction() < 0.5
                ? Lists.transform(client.getHealth().regions(), region -> new CredentialsRequest(region.region(), null))
                : Lists.transform(
                        Lists.partition(
                                population.listDeviceIds(device -> shard.containsHome(population.getHome(device))
                                        && !population.isPermanentlyOffline(device)),
                                Checks.MAX_ID_COUNT),
                        deviceIds -> new CredentialsRequest(null, deviceIds));
        Path file = Files.createTempFile(workDirectory, "device-credentials-", ".csv");
        try (Writer output = Files.newBufferedWriter(file)) {
            // Shards already export at the same time as each other.
            StreamSupport.stream(requests.spliterator(), shard.equals(Shard.WHOLE_FLEET))
                    .forEach(request -> appendCredentials(client, request, output));
        } catch (UncheckedIOException e) {
            throw new IOException("Cannot export credentials to " + file + ": " + e.getMessage(), e);
        }
        return file;
    }

    /** FleetCredentials ignores each further response's header, like any row that names no device of the fleet. */
    private static void appendCredentials(OperatorClient client, CredentialsRequest request, Writer output) {
        ApiRequest export = ApiRequest.createRequest("POST", OperatorClient.CREDENTIAL_EXPORTS_PATH)
                .withJson(request);
        try (var body =
                new BufferedReader(new InputStreamReader(client.openResponse(export), StandardCharsets.UTF_8))) {
            for (var blocks = Iterators.partition(body.lines().iterator(), LINES_PER_WRITE); blocks.hasNext(); ) {
                // One write is atomic, so the rows of concurrent responses do not interleave.
                output.write(String.join("\n", blocks.next()) + "\n");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes the input of {@code device import}. */
    public static void writeDeviceFile(Population population, Path file) throws IOException {
        ApplianceModel appliances = population.createApplianceModel(0);
        IntFunction<EnrolledDevice> createDevice = device -> {
            Feeder feeder = population.getFeeder(device);
            DeviceRecord record = appliances
                    .createRecord(device, population.getType(device), feeder.region())
                    .setDeviceId(Population.formatDeviceId(device))
                    .setHomeId("h" + population.getHome(device))
                    .setSubstation(feeder.substation())
                    .setFeeder(feeder.feederId())
                    .setConnector(population.getConnectorName(device))
                    .build();
            if (population.getTransport(device) == Transport.VENDOR_CLOUD) {
                record = record.toBuilder()
                        .setVendorGroup(population.getVendorGroup(device))
                        .setRefreshSeconds(
                                record.getMeteringKind() == MeteringKind.NONE.ordinal()
                                        ? 0
                                        : population.getVendorCloud(device).computeRefreshSeconds())
                        .build();
            }
            return new EnrolledDevice(device, feeder.region(), record);
        };
        Stream<EnrolledDevice> devices = IntStream.iterate(
                        0, start -> start < population.getDeviceCount(), start -> start + DEVICES_PER_BLOCK)
                .mapToObj(start -> IntStream.range(
                                start, Math.min(start + DEVICES_PER_BLOCK, population.getDeviceCount()))
                        .parallel()
                        .mapToObj(createDevice)
                        .toList())
                .flatMap(List::stream);
        try (var output = new BufferedOutputStream(Files.newOutputStream(file))) {
            DeviceFileWriter.writeDevices(devices, output);
        }
    }

    private static void addExemptions(OperatorClient client, ExemptionKind kind, List<String> deviceIds)
            throws IOException {
        for (List<String> batch : Lists.partition(deviceIds, Checks.MAX_ID_COUNT)) {
            String idempotencyKey =
                    String.format(Locale.ROOT, "enrollment-%s-%s-%08x", kind, batch.getFirst(), batch.hashCode());
            ExemptionRequest request = ExemptionRequest.ofDevices(kind, batch, "simulated fleet");
            OperationResponse response;
            int attemptCount = 0;
            // The devices of other shards are connecting meanwhile, which can delay a region's answer.
            do {
                response = client.addExemption(idempotencyKey, request);
            } while (response.outcome() == Outcome.PENDING && ++attemptCount < MAX_ATTEMPT_COUNT);
            if (response.outcome() != Outcome.ACKNOWLEDGED) {
                throw new IOException("A request with kind=" + kind + " was not acknowledged: " + response);
            }
        }
    }
}
