package io.gridshed.cli.interoperability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** One {@code mosquitto_sub} that keeps running, and one {@code mosquitto_pub} per message. */
final class MosquittoDevice implements IndependentDevice {
    private final Provisioning provisioning;
    private final String protocolVersion;
    private final Path outputDirectory;
    private final ChildProcess subscriber;
    private JsonNode curtailment;
    private UploadedReading reading;

    /** @param protocolVersion {@code mqttv5} or {@code mqttv311} */
    MosquittoDevice(Provisioning provisioning, String protocolVersion) throws IOException {
        this.provisioning = provisioning;
        this.protocolVersion = protocolVersion;
        outputDirectory = provisioning.credentialsFile().getParent();
        subscriber = new ChildProcess(outputDirectory, createCommand("mosquitto_sub", "down/#", "-v"));
    }

    /** Repeats the sync, because the subscriber may not have subscribed yet. */
    @Override
    public void awaitSync() {
        await().atMost(InProcessCluster.TIMEOUT)
                .pollInterval(Duration.ofMillis(500))
                .until(() -> {
                    publishMessage("up/sync", """
                    {"request_id":1,"epoch":0,"index":0,"energy_j":0,"uptime_ms":1000,"power_w":1500}""");
                    return subscriber
                            .findOutput("down/sync .*\"result\":\"current\"")
                            .isPresent();
                });
    }

    @Override
    public void awaitCurtailment(String eventId) throws Exception {
        curtailment = confirmPush("water_heater_shed");
        assertThat(curtailment.get("event_id").asText()).isEqualTo(eventId);
        reading = UploadedReading.createCurrent(3);
    }

    @Override
    public void awaitRelease() throws Exception {
        confirmPush("release");
    }

    @Override
    public UploadedReading awaitStoredReading() throws Exception {
        publishMessage("up/readings", """
                {"interval_s":%d,"first_interval_start_ms":%d,"readings":[{"energy_wh":%d,"curtailed_s":1,"epoch":%s,"index":%s}]}""".formatted(
                        READING_INTERVAL_S,
                        reading.startMillis(),
                        reading.energyWattHours(),
                        curtailment.get("epoch"),
                        curtailment.get("index")));
        subscriber.awaitOutput("down/readings .*:" + reading.startMillis() + ",\"stored_count\":1,");
        return reading;
    }

    @Override
    public void close() {
        subscriber.close();
    }

    /** A release counts only after the curtailment, because the initial state is a release too. */
    private JsonNode confirmPush(String action) throws Exception {
        String regex = "down/desired (.*\"action\":\"" + action + "\".*)\\n";
        String earlierOutput = curtailment == null ? "" : "(?s:water_heater_shed.*?)";
        JsonNode command = Mappers.JSON.readTree(
                subscriber.awaitOutput(earlierOutput + regex).group(1));
        publishMessage(
                "up/confirm", """
                {"epoch":%s,"index":%s,"is_curtailing":%b,"energy_j":0,"uptime_ms":2000,"power_w":0}""".formatted(command.get("epoch"), command.get("index"), !action.equals("release")));
        return command;
    }

    private void publishMessage(String topic, String payload) throws IOException, InterruptedException {
        ChildProcess.runCommand(outputDirectory, createCommand("mosquitto_pub", topic, "-q", "1", "-m", payload));
    }

    private List<String> createCommand(String program, String topic, String... moreArguments) {
        return ImmutableList.<String>builder()
                .add(
                        program,
                        "-V",
                        protocolVersion,
                        "--cafile",
                        provisioning.caFile().toString())
                .add("-h", provisioning.host(), "-p", Integer.toString(provisioning.mqttPort()))
                .add("-u", provisioning.deviceId(), "-P", provisioning.key())
                .add("-t", "devices/" + provisioning.deviceId() + "/" + topic)
                .add(moreArguments)
                .build();
    }
}
