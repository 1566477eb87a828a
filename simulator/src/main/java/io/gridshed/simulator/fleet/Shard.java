package io.gridshed.simulator.fleet;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.base.Preconditions;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.settings.Transport;
import io.gridshed.simulator.fleet.settings.VendorCloudSettings;
import java.util.List;

/**
 * One of {@code count} disjoint parts of a fleet, numbered from 0. A home's devices are in one shard.
 *
 * @param processCount the processes that run the shard. If there are several, the first gets the CoAP devices, and each vendor's cloud one of the last.
 */
public record Shard(int index, int count, int processIndex, int processCount) {
    public static final Shard WHOLE_FLEET = new Shard(0, 1);

    public Shard {
        Preconditions.checkArgument(
                index >= 0 && index < count, "shard=%s/%s is not I/N with 0 <= I < N", index, count);
    }

    public Shard(int index, int count) {
        this(index, count, 0, 1);
    }

    /** Parses {@code I/N}. */
    public static Shard parseShard(String text) {
        Preconditions.checkArgument(text.matches("[0-9]{1,6}/[0-9]{1,6}"), "shard=%s is not I/N, such as 0/4", text);
        int separatorIndex = text.indexOf('/');
        return new Shard(
                Integer.parseInt(text.substring(0, separatorIndex)),
                Integer.parseInt(text.substring(separatorIndex + 1)));
    }

    public boolean containsHome(int home) {
        return home % count == index;
    }

    public boolean containsDevice(Population population, int device) {
        int home = population.getHome(device);
        if (!containsHome(home) || processCount == 1) {
            return containsHome(home);
        }
        Transport transport = population.getTransport(device);
        List<VendorCloudSettings> clouds = population.getDefinition().fleet().vendorClouds();
        int workerCount = processCount - clouds.size() - 1;
        return processIndex
                == switch (transport) {
                    case COAP -> 0;
                    case MQTT, OCPP -> workerCount == 0 ? 0 : 1 + home / count % workerCount;
                    case VENDOR_CLOUD -> 1 + workerCount + clouds.indexOf(population.getVendorCloud(device));
                };
    }

    /** Returns the number of this process among those of all shards. */
    @JsonIgnore
    public int getProcessNumber() {
        return index + count * processIndex;
    }
}
