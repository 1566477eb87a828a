package io.gridshed.connector.cloud;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.connector.vendor.Schedule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A vendor in memory. Its devices apply each command at once, unless they are offline. */
final class FakeVendor implements VendorApi {
    /** What happens to one command. */
    enum Outcome {
        ACCEPTED,
        QUOTA_EXHAUSTED,
        REQUEST_LOST,
        RESPONSE_LOST,
        DELAYED
    }

    final List<BatchCommand> receivedCommands = new ArrayList<>();
    final Queue<Outcome> nextOutcomes = new ArrayDeque<>();
    final List<BatchCommand> delayedCommands = new ArrayList<>();
    final List<UsageQuery> usageQueries = new ArrayList<>();
    List<UsageSeries> usage = List.of();
    long usageUntilMillis;
    boolean isDown;
    int pageSize = 100;

    private final Map<String, DeviceState> states = new TreeMap<>();
    private final List<String> changedIds = new ArrayList<>();

    void putState(DeviceState state) {
        states.put(state.deviceId(), state);
        changedIds.add(state.deviceId());
    }

    @Nullable
    Schedule getSchedule(String deviceId) {
        return states.get(deviceId).schedule();
    }

    void processDelayedCommands() {
        delayedCommands.forEach(this::applyCommand);
        delayedCommands.clear();
    }

    @Override
    public void sendCommand(BatchCommand command) throws IOException {
        checkAvailable();
        receivedCommands.add(command);
        Outcome outcome = requireNonNullElse(nextOutcomes.poll(), Outcome.ACCEPTED);
        switch (outcome) {
            case ACCEPTED, RESPONSE_LOST -> applyCommand(command);
            case QUOTA_EXHAUSTED -> throw new QuotaException(Duration.ofSeconds(1));
            case DELAYED -> delayedCommands.add(command);
            case REQUEST_LOST -> {}
        }
        if (outcome != Outcome.ACCEPTED) {
            throw new IOException("outcome=" + outcome);
        }
    }

    @Override
    public ChangePage listChanges(String cursor) throws IOException {
        checkAvailable();
        int start = cursor.isEmpty() ? 0 : Integer.parseInt(cursor);
        int end = Math.min(changedIds.size(), start + pageSize);
        return new ChangePage(
                changedIds.subList(start, end).stream().map(states::get).toList(),
                Integer.toString(end),
                end < changedIds.size(),
                usageUntilMillis);
    }

    @Override
    public UsagePage queryUsage(UsageQuery query) throws IOException {
        checkAvailable();
        usageQueries.add(query);
        return new UsagePage(usage);
    }

    private void applyCommand(BatchCommand command) {
        Set<String> targetIds = command.targets().stream().map(Target::id).collect(Collectors.toSet());
        for (DeviceState state : List.copyOf(states.values())) {
            if (targetIds.contains(requireNonNullElse(state.groupId(), state.deviceId()))) {
                Schedule held = state.schedule();
                Schedule schedule = held != null && command.releaseAtMillis() > 0
                        ? held.withEnd(Math.min(held.endMillis(), command.releaseAtMillis()))
                        : command.schedule();
                putState(new DeviceState(
                        state.deviceId(),
                        state.groupId(),
                        state.isOnline(),
                        state.isOptedOut(),
                        state.isOptedOut() ? null : schedule,
                        state.isOnline()));
            }
        }
    }

    private void checkAvailable() throws IOException {
        if (isDown) {
            throw new IOException("isDown=true");
        }
    }
}
