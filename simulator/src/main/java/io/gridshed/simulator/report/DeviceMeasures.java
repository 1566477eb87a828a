package io.gridshed.simulator.report;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridshed.files.format.Mappers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All that a report needs from the rows of some devices. Its size does not grow with their number. */
public final class DeviceMeasures {
    /** Reads and writes instances, through their fields. */
    public static final ObjectMapper MAPPER =
            Mappers.JSON.copy().setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY);

    /** One for each request of the report. */
    final List<StepSamples> steps = new ArrayList<>();

    final Map<String, EventCounts> events = new HashMap<>();
    final BacklogReporter backlog = new BacklogReporter();
    final OutageReporter outageReturns = new OutageReporter();
    int deviceCount;

    DeviceMeasures() {}

    public int getDeviceCount() {
        return deviceCount;
    }

    /** Adds {@code other}, which concerns different devices and must not be used afterwards, and returns this instance. */
    public DeviceMeasures addMeasures(DeviceMeasures other) {
        for (int index = 0; index < steps.size(); index++) {
            steps.get(index).addSamples(other.steps.get(index));
        }
        other.events.forEach((eventId, counts) -> events.merge(eventId, counts, EventCounts::addCounts));
        backlog.addBacklog(other.backlog);
        outageReturns.addReturns(other.outageReturns);
        deviceCount += other.deviceCount;
        return this;
    }
}
