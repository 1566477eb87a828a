package io.gridshed.simulator.check;

import com.google.common.base.Strings;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.history.ServerFaultRecord.Server;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** When the devices of each connector may have had no path to their cell. */
final class ConnectorOutages {
    private final SetMultimap<String, Server> processesBySite = HashMultimap.create();
    private final Set<Server> startingProcesses = new HashSet<>();
    private final Map<String, RangeSet<Long>> periodsBySite = new HashMap<>();
    private final SetMultimap<String, Range<Long>> outagesByCloud = HashMultimap.create();

    void addProcess(Server process) {
        processesBySite.put(process.site(), process);
    }

    /** @param connectorName {@code vendor_cloud} stands for every cloud, in a history that does not name them */
    RangeSet<Long> getPeriods(String connectorName, String region) {
        RangeSet<Long> periods = TreeRangeSet.create(
                periodsBySite.getOrDefault(Server.formatConnectorSite(connectorName, region), TreeRangeSet.create()));
        outagesByCloud.forEach((cloud, outage) -> {
            if (connectorName.equals(cloud) || connectorName.equals(ConnectorConfig.VENDOR_CLOUD_KIND)) {
                periods.add(outage);
            }
        });
        return periods;
    }

    /** @param isImpaired whether, after {@code record}, a process is stopped or cut off from its region */
    void addRecord(ServerFaultRecord record, Predicate<Server> isImpaired) {
        if (record.action().equals(ServerStep.RESTART)) {
            startingProcesses.addAll(record.servers());
        } else if (record.action().equals(ServerFaultRecord.SERVER_READY)) {
            record.servers().forEach(startingProcesses::remove);
        } else if (record.action().equals(DeviceStep.InterruptVendorCloud.ACTION)) {
            outagesByCloud.put(
                    Strings.nullToEmpty(record.detail()),
                    Range.closedOpen(record.startedMicros(), record.completedMicros()));
        }
        Predicate<Server> isDown = isImpaired.or(startingProcesses::contains);
        processesBySite.asMap().forEach((site, processes) -> {
            RangeSet<Long> periods = periodsBySite.computeIfAbsent(site, _ -> TreeRangeSet.create());
            if (processes.stream().allMatch(isDown)) {
                periods.add(Range.atLeast(record.startedMicros()));
            } else {
                periods.remove(Range.atLeast(record.completedMicros()));
            }
        });
    }
}
