package io.gridshed.simulator.fleet.population;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.appliance.LoadTrace;
import io.gridshed.simulator.fleet.settings.FleetDefinition;
import io.gridshed.simulator.fleet.settings.FleetSettings;
import io.gridshed.simulator.fleet.settings.NetworkSettings.LinkClass;
import io.gridshed.simulator.fleet.settings.Transport;
import io.gridshed.simulator.fleet.settings.VendorCloudSettings;
import io.gridshed.simulator.history.DeviceIds;
import io.gridshed.simulator.history.DeviceRow;
import io.gridshed.simulator.random.RandomStream;
import io.gridshed.simulator.random.WeightedChoice;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The devices of a scenario at its start. A device is a number from 0 to {@code deviceCount - 1}, and the devices of a
 * home have consecutive numbers. Immutable and thread-safe.
 */
public final class Population {

    private final FleetDefinition definition;
    private final List<Feeder> feeders;
    private final WeightedChoice<DeviceType> typeChoice;
    private final WeightedChoice<LinkClass> linkChoice;
    private final Map<DeviceType, WeightedChoice<Transport>> transportChoices = new EnumMap<>(DeviceType.class);
    private final WeightedChoice<Feeder> feederChoice;

    /** The first device of each home. */
    private final RankedBitSet homeStarts;

    private final Supplier<WeightedChoice<VendorCloudSettings>> cloudChoice = Suppliers.memoize(
            () -> new WeightedChoice<>(getDefinition().fleet().vendorClouds(), VendorCloudSettings::fraction));
    private final Supplier<Int2ObjectMap<String>> vendorGroups = Suppliers.memoize(this::assignVendorGroups);

    public Population(FleetDefinition definition) {
        this.definition = definition;
        FleetSettings settings = definition.fleet();
        feeders = Feeder.generateAll(definition);
        typeChoice = new WeightedChoice<>(DeviceType.ALL, type -> {
            var typeSettings = settings.deviceTypes().get(type);
            return typeSettings == null ? 0 : typeSettings.fraction();
        });
        linkChoice = new WeightedChoice<>(definition.network().deviceLinks(), LinkClass::fraction);
        settings.deviceTypes().forEach((type, typeSettings) -> {
            if (!typeSettings.transports().isEmpty()) {
                transportChoices.put(
                        type,
                        new WeightedChoice<>(
                                List.of(Transport.values()),
                                transport -> typeSettings.transports().getOrDefault(transport, 0.0)));
            }
        });
        feederChoice = new WeightedChoice<>(feeders, Feeder::fleetFraction);
        // Starting a home with a fixed probability makes home sizes geometric, with the configured mean.
        homeStarts = new RankedBitSet(
                definition.deviceCount(),
                device -> device == 0 || drawUniform(device, "new_home") < 1 / settings.devicesPerHomeMean());
    }

    public static String formatDeviceId(int device) {
        return DeviceIds.formatId(device);
    }

    /** Returns the device that has {@code deviceId}, or -1. */
    public int findDevice(String deviceId) {
        int device = DeviceIds.parseNumber(deviceId);
        return device < getDeviceCount() ? device : -1;
    }

    public FleetDefinition getDefinition() {
        return definition;
    }

    public int getDeviceCount() {
        return definition.deviceCount();
    }

    public List<Feeder> getFeeders() {
        return feeders;
    }

    public int getHome(int device) {
        return homeStarts.countBelow(device + 1) - 1;
    }

    public Feeder getFeeder(int device) {
        return feederChoice.chooseItem(drawUniform(getHome(device), "feeder"));
    }

    public String getRegion(int device) {
        return getFeeder(device).region();
    }

    public DeviceType getType(int device) {
        return typeChoice.chooseItem(drawUniform(device, "device_type"));
    }

    public LinkClass getLinkClass(int device) {
        return linkChoice.chooseItem(drawUniform(getHome(device), "link_class"));
    }

    public boolean isExempt(int device) {
        return drawUniform(device, "exempt") < definition.fleet().exemptFraction();
    }

    public boolean isOptedOut(int device) {
        return drawUniform(device, "opted_out") < definition.fleet().optedOutFraction();
    }

    public boolean isPermanentlyOffline(int device) {
        return drawUniform(getHome(device), "offline") < definition.fleet().permanentlyOfflineFraction();
    }

    /** Returns whether the device runs the agent of release 0.3.0. Only a CoAP device can. */
    public boolean hasReleasedFirmware(int device) {
        return drawUniform(device, "firmware") < definition.fleet().releasedFirmwareFraction()
                && getTransport(device) == Transport.COAP;
    }

    public boolean usesMqtt(int device) {
        return getTransport(device) == Transport.MQTT;
    }

    public Transport getTransport(int device) {
        WeightedChoice<Transport> choice = transportChoices.get(getType(device));
        if (choice != null) {
            return choice.chooseItem(drawUniform(device, "transport"));
        }
        return drawUniform(getHome(device), "mqtt") < definition.fleet().mqttFraction()
                ? Transport.MQTT
                : Transport.COAP;
    }

    /** Returns the device's {@code connector} column: the empty string if it talks to the nodes. */
    public String getConnectorName(int device) {
        Transport transport = getTransport(device);
        return switch (transport) {
            case COAP -> "";
            case MQTT -> transportChoices.containsKey(getType(device)) ? transport.getExternalName() : "";
            case OCPP -> transport.getExternalName();
            case VENDOR_CLOUD -> getVendorCloud(device).name();
        };
    }

    /** The device's transport must be {@link Transport#VENDOR_CLOUD}. */
    public VendorCloudSettings getVendorCloud(int device) {
        return cloudChoice.get().chooseItem(drawUniform(device, "vendor_cloud"));
    }

    /** Returns the device's {@code vendor_group} column: the empty string unless its cloud has fixed groups. */
    public String getVendorGroup(int device) {
        return vendorGroups.get().getOrDefault(device, "");
    }

    /** A group has consecutive devices of one cloud, region and type. */
    private Int2ObjectMap<String> assignVendorGroups() {
        Int2ObjectMap<String> groups = new Int2ObjectOpenHashMap<>();
        Multiset<String> deviceCounts = HashMultiset.create();
        for (int device = 0; device < getDeviceCount(); device++) {
            if (getTransport(device) == Transport.VENDOR_CLOUD
                    && getVendorCloud(device).groupSize() > 0) {
                String prefix = String.join(
                        "-",
                        getConnectorName(device),
                        getRegion(device),
                        getType(device).getExternalName());
                groups.put(
                        device,
                        prefix + "-"
                                + deviceCounts.add(prefix, 1)
                                        / getVendorCloud(device).groupSize());
            }
        }
        return groups;
    }

    /** @param originMillis the time at which the appliances start; earlier readings are history */
    public ApplianceModel createApplianceModel(long originMillis) throws IOException {
        FleetSettings settings = definition.fleet();
        LoadTrace trace = settings.traceFile() == null
                ? null
                : LoadTrace.readFile(Path.of(settings.traceFile()), settings.traceStart());
        return new ApplianceModel(
                settings.loadModel(),
                settings.deviceTypes(),
                definition.behavior(),
                settings.toMeterSettings(),
                trace,
                definition.seed(),
                originMillis);
    }

    /** @param cell see {@link DeviceRow#cell} */
    public DeviceRow toHistoryRow(int device, String cell) {
        return new DeviceRow(
                formatDeviceId(device),
                getRegion(device),
                getFeeder(device).feederId(),
                getType(device).getExternalName(),
                isExempt(device),
                isOptedOut(device),
                getLinkClass(device).name(),
                getFeeder(device).substation(),
                getTransport(device).getExternalName(),
                getTransport(device) == Transport.VENDOR_CLOUD ? getConnectorName(device) : "",
                cell);
    }

    /** Calls {@code filter} on several threads. */
    public List<String> listDeviceIds(IntPredicate filter) {
        return IntStream.range(0, getDeviceCount())
                .parallel()
                .filter(filter)
                .mapToObj(Population::formatDeviceId)
                .toList();
    }

    private double drawUniform(int subject, String purpose) {
        return RandomStream.drawUniform(definition.seed(), subject, purpose);
    }
}
