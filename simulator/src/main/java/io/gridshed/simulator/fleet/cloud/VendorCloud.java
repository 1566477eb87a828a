package io.gridshed.simulator.fleet.cloud;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.gridshed.connector.cloud.VendorApi;
import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.simulator.fleet.settings.VendorCloudSettings;
import io.gridshed.simulator.history.ReferenceClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The devices of one simulated vendor, behind its API. It applies commands in the order of their arrival. Thread-safe. */
public final class VendorCloud implements VendorApi {
    private record Member(
            CloudEquipment equipment, @Nullable String groupId) {}

    private final VendorCloudSettings settings;
    private final int intervalSeconds;
    private final Map<String, Member> members = new ConcurrentHashMap<>();
    private final ListMultimap<String, CloudEquipment> groups = ArrayListMultimap.create();
    /** The newest state of each device, by the number of its change. */
    private final NavigableMap<Long, DeviceState> changes = new TreeMap<>();

    private final Map<String, Long> changeNumbers = new HashMap<>();
    /** It starts from the clock, so that the cursor of an earlier fleet precedes every change. */
    private long changeNumber = ReferenceClock.getMicros();

    public VendorCloud(VendorCloudSettings settings, int intervalSeconds) {
        this.settings = settings;
        this.intervalSeconds = intervalSeconds;
    }

    public VendorCloudSettings getSettings() {
        return settings;
    }

    public synchronized void addDevice(DeviceState state, CloudEquipment equipment) {
        members.put(state.deviceId(), new Member(equipment, state.groupId()));
        if (state.groupId() != null) {
            groups.put(state.groupId(), equipment);
        }
        publishState(state);
    }

    public synchronized void publishState(DeviceState state) {
        Long previousNumber = changeNumbers.put(state.deviceId(), ++changeNumber);
        if (previousNumber != null) {
            changes.remove(previousNumber);
        }
        changes.put(changeNumber, state);
    }

    @Override
    public void sendCommand(BatchCommand command) {
        Limits.checkRange("target count", command.targets().size(), 1, settings.batchSize());
        // An invalid target refuses the whole request.
        Map<Target, List<CloudEquipment>> equipment = Maps.toMap(command.targets(), this::findEquipment);
        List<CompletableFuture<?>> acceptances = new ArrayList<>();
        equipment.forEach((target, devices) -> {
            List<String> parts = Splitter.on('.').splitToList(target.reference());
            var reference = new SequenceNumber(Long.parseLong(parts.getFirst()), Long.parseLong(parts.getLast()));
            devices.forEach(device -> acceptances.add(device.acceptCommand(command, reference)));
        });
        acceptances.forEach(CompletableFuture::join);
    }

    @Override
    public synchronized ChangePage listChanges(String cursor) {
        long lastNumber = cursor.isEmpty() ? 0 : Long.parseLong(cursor);
        List<DeviceState> states = new ArrayList<>();
        for (var change : Iterables.limit(changes.tailMap(lastNumber, false).entrySet(), settings.batchSize())) {
            states.add(change.getValue());
            lastNumber = change.getKey();
        }
        return new ChangePage(
                states, Long.toString(lastNumber), changes.higherKey(lastNumber) != null, getPublishedUntilMillis());
    }

    @Override
    public UsagePage queryUsage(UsageQuery query) {
        Limits.checkRange("device count", query.devices().size(), 1, settings.batchSize());
        checkArgument(query.intervalSeconds() == intervalSeconds, "interval_s must be %s", intervalSeconds);
        long untilMillis = getPublishedUntilMillis();
        List<CompletableFuture<UsageSeries>> series = query.devices().stream()
                .flatMap(range -> Stream.ofNullable(members.get(range.deviceId()))
                        .map(member -> member.equipment().readUsage(range.fromMillis(), untilMillis)))
                .toList();
        return new UsagePage(series.stream().map(CompletableFuture::join).toList());
    }

    private synchronized List<CloudEquipment> findEquipment(Target target) {
        if (target.isGroup()) {
            checkArgument(groups.containsKey(target.id()), "No group has id=%s", target.id());
            return List.copyOf(groups.get(target.id()));
        }
        Member member = members.get(target.id());
        checkArgument(member != null && member.groupId() == null, "id=%s is unknown, or in a fixed group", target.id());
        return List.of(member.equipment());
    }

    private long getPublishedUntilMillis() {
        long periodMillis = 1000L * settings.telemetryIntervalSeconds();
        return (ReferenceClock.getMicros() / 1000 - 1000L * settings.telemetryDelaySeconds())
                / periodMillis
                * periodMillis;
    }
}
