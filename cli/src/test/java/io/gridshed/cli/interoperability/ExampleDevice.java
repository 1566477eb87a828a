package io.gridshed.cli.interoperability;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;

/** The Python example, observed through its log. */
final class ExampleDevice implements IndependentDevice {
    static final Path SCRIPT = Path.of("..", "examples", "mqtt_device.py");

    /** Debian's interpreter, which finds Debian's packages whatever else is on the path. */
    static final String PYTHON = System.getProperty("gridshed.python", "/usr/bin/python3");

    private final ChildProcess process;
    private MatchResult reading;

    ExampleDevice(Provisioning provisioning) throws IOException {
        Path directory = provisioning.credentialsFile().getParent();
        process = new ChildProcess(
                directory,
                List.of(
                        PYTHON,
                        SCRIPT.toString(),
                        provisioning.deviceId(),
                        "--credentials=" + provisioning.credentialsFile(),
                        "--ca-file=" + provisioning.caFile(),
                        "--state-file=" + directory.resolve(provisioning.deviceId() + ".json"),
                        "--interval-s=" + READING_INTERVAL_S));
    }

    /** The example records a reading only once it has the region's time. */
    @Override
    public void awaitSync() throws IOException {
        process.awaitOutput("recorded");
    }

    @Override
    public void awaitCurtailment(String eventId) throws IOException {
        process.awaitOutput("curtailment started");
        reading = process.awaitOutput("recorded .\"start_ms\": (\\d+), \"energy_wh\": (\\d+), \"curtailed_s\": [1-9]");
    }

    @Override
    public void awaitRelease() throws IOException {
        process.awaitOutput("curtailment ended");
    }

    /** The example uploads its oldest readings first, so an acknowledgement of a later one covers this one. */
    @Override
    public UploadedReading awaitStoredReading() throws IOException {
        process.awaitOutput("(?s)curtailment ended.*stored [1-9].*stored [1-9]");
        return new UploadedReading(Long.parseLong(reading.group(1)), Integer.parseInt(reading.group(2)));
    }

    @Override
    public void close() {
        process.close();
    }
}
