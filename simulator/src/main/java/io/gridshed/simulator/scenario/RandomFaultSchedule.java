package io.gridshed.simulator.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.random.RandomStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws ordinary timeline steps from a seed. Each site has its own sequence of faults, as does the fleet, so faults in
 * different sites overlap. Only one fixed node of each site ever loses its disk, which is the limit of what a site of
 * three voters survives.
 */
final class RandomFaultSchedule {
    private static final double MIN_DURATION_SECONDS = 1;
    private static final double MAX_DURATION_SECONDS = 15;

    private final Scenario scenario;
    private final RandomFaults faults;
    private final RandomGenerator random;
    private final List<ObjectNode> steps = new ArrayList<>();

    /** Adds the steps of one fault that lasts from {@code startSeconds} to {@code endSeconds}. */
    private interface FaultSource {
        void addFault(double startSeconds, double endSeconds);
    }

    private RandomFaultSchedule(Scenario scenario, RandomFaults faults) {
        this.scenario = scenario;
        this.faults = faults;
        random = new RandomStream(scenario.seed(), 0, "random-faults");
    }

    static List<ObjectNode> drawSteps(Scenario scenario, RandomFaults faults) {
        var schedule = new RandomFaultSchedule(scenario, faults);
        schedule.addSiteFaults(ClusterConfig.CENTER, scenario.cluster().centerNodes());
        scenario.getCellMap()
                .listCells()
                .forEach(cell -> schedule.addSiteFaults(cell, scenario.cluster().nodesPerRegion()));
        schedule.addSequence(schedule::addFleetFault);
        schedule.steps.sort(Comparator.comparingDouble(step -> step.path("at_s").asDouble()));
        return schedule.steps;
    }

    private void addSequence(FaultSource source) {
        double timeSeconds = faults.startSeconds();
        while (true) {
            double startSeconds = timeSeconds + faults.meanGapSeconds() * random.nextDouble(0.5, 1.5);
            timeSeconds = startSeconds + random.nextDouble(MIN_DURATION_SECONDS, MAX_DURATION_SECONDS);
            if (timeSeconds > faults.endSeconds()) {
                return;
            }
            source.addFault(roundToMillis(startSeconds), roundToMillis(timeSeconds));
        }
    }

    private void addSiteFaults(String site, int voterCount) {
        String diskFaultNodeId = site + "-" + random.nextInt(1, voterCount + 1);
        addSequence((startSeconds, endSeconds) -> {
            if (scenario.cluster().zoneCount() > 1 && random.nextInt(3) > 0) {
                addZoneFault(site, startSeconds, endSeconds);
            } else {
                addSiteFault(site, diskFaultNodeId, startSeconds, endSeconds);
            }
        });
    }

    private String getSelectorKey(String site) {
        return scenario.getCellMap().findVisibleName(site) == null ? "site" : "cell";
    }

    private void addZoneFault(String site, double startSeconds, double endSeconds) {
        List<String> otherZones = new ArrayList<>(scenario.cluster().listZones());
        Map<String, String> zone =
                Map.of(getSelectorKey(site), site, "zone", otherZones.remove(random.nextInt(otherZones.size())));
        String name = "fault-" + steps.size();
        double durationSeconds = roundToMillis(endSeconds - startSeconds);
        Stream<Map<String, String>> peers =
                otherZones.stream().map(other -> Map.of(getSelectorKey(site), site, "zone", other));
        switch (random.nextInt(5)) {
            case 0 -> addOutage(name, startSeconds, endSeconds, zone, "intact");
            case 1 -> addPause(name, startSeconds, endSeconds, zone);
            case 2 -> peers.forEach(peer -> addPartition(startSeconds, durationSeconds, zone, peer, "both"));
            case 3 -> peers.forEach(peer -> addPartition(startSeconds, durationSeconds, zone, peer, "one_way"));
            default -> peers.forEach(peer -> addPartition(startSeconds, durationSeconds, peer, zone, "one_way"));
        }
    }

    private void addSiteFault(String site, String diskFaultNodeId, double startSeconds, double endSeconds) {
        Map<String, String> wholeSite = Map.of(getSelectorKey(site), site);
        Map<String, String> oneNode =
                Map.of(getSelectorKey(site), site, "role", chooseOption("leader", "leader", "follower"));
        Map<String, String> otherSite = Map.of(
                "site", site.equals(ClusterConfig.CENTER) ? chooseOption(scenario.getRegions()) : ClusterConfig.CENTER);
        String name = "fault-" + steps.size();
        String direction = chooseOption("both", "one_way");
        double durationSeconds = roundToMillis(endSeconds - startSeconds);
        switch (random.nextInt(9)) {
            case 0, 1 -> addOutage(name, startSeconds, endSeconds, chooseOption(oneNode, oneNode, wholeSite), "intact");
            case 2 ->
                addOutage(
                        name, startSeconds, endSeconds, Map.of("node", diskFaultNodeId), chooseOption("empty", "old"));
            case 3 -> addPause(name, startSeconds, endSeconds, oneNode);
            case 4, 5, 6 -> {
                List<Map<String, String>> sides = chooseOption(List.of(
                        List.of(oneNode, wholeSite), List.of(wholeSite, oneNode), List.of(wholeSite, otherSite)));
                addPartition(startSeconds, durationSeconds, sides.getFirst(), sides.getLast(), direction);
            }
            case 7 ->
                addStep(
                        startSeconds,
                        "flap_link",
                        Map.of(
                                "from",
                                oneNode,
                                "to",
                                wholeSite,
                                "up_s",
                                1,
                                "down_s",
                                1,
                                "duration_s",
                                durationSeconds));
            default -> {
                int offsetSeconds = chooseOption(-3600, -5, 2, 30, 3600);
                addStep(
                        startSeconds,
                        ServerStep.STEP_CLOCK,
                        Map.of("servers", oneNode, "offset_s", offsetSeconds, "save_as", name));
                addStep(endSeconds, ServerStep.STEP_CLOCK, Map.of("servers", name, "offset_s", -offsetSeconds));
            }
        }
    }

    private void addOutage(String name, double startSeconds, double endSeconds, Object servers, String disk) {
        addStep(startSeconds, ServerStep.CUT_POWER, Map.of("servers", servers, "save_as", name));
        addStep(endSeconds, ServerStep.RESTART, Map.of("servers", name, "disk", disk));
    }

    private void addPause(String name, double startSeconds, double endSeconds, Object servers) {
        addStep(startSeconds, ServerStep.PAUSE, Map.of("servers", servers, "save_as", name));
        addStep(endSeconds, ServerStep.RESUME, Map.of("servers", name));
    }

    private void addPartition(
            double startSeconds, double durationSeconds, Object sources, Object destinations, String direction) {
        addStep(
                startSeconds,
                ServerStep.PARTITION_LINK,
                Map.of("from", sources, "to", destinations, "direction", direction, "duration_s", durationSeconds));
    }

    private void addFleetFault(double startSeconds, double endSeconds) {
        String region = chooseOption(scenario.getRegions());
        Map<String, Object> manyDevices = Map.of("region", region, "fraction", chooseOption(0.02, 0.1, 0.3));
        Map<String, Object> fewDevices = Map.of("region", region, "fraction", 0.005);
        String name = "fault-" + steps.size();
        double durationSeconds = roundToMillis(endSeconds - startSeconds);
        switch (random.nextInt(8)) {
            case 0, 1 ->
                addStep(
                        startSeconds,
                        chooseOption("disconnect_devices", "reboot_devices"),
                        Map.of(
                                "devices",
                                manyDevices,
                                "mode",
                                chooseOption("silent", "reset"),
                                "downtime_s",
                                durationSeconds));
            case 2 -> {
                addStep(
                        startSeconds,
                        "hold_messages",
                        Map.of(
                                "devices",
                                manyDevices,
                                "direction",
                                chooseOption(DeviceStep.Direction.values()),
                                "mode",
                                chooseOption(DeviceStep.HoldMode.values()),
                                "save_as",
                                name));
                addStep(
                        endSeconds,
                        "release_messages",
                        Map.of("messages", name, "order", chooseOption(DeviceStep.ReleaseOrder.values())));
            }
            case 3 ->
                addStep(
                        startSeconds,
                        "step_clock",
                        Map.of("devices", manyDevices, "offset_s", chooseOption(-7200, 7200)));
            case 4 ->
                addStep(
                        startSeconds,
                        "inject_reading_faults",
                        Map.of(
                                "devices", fewDevices,
                                "fault", chooseOption(DeviceStep.ReadingFault.values()),
                                "duration_s", durationSeconds));
            case 5 -> addStep(startSeconds, "opt_out_locally", Map.of("devices", fewDevices, "spread_s", 1));
            case 6 -> addStep(startSeconds, "set_exemption", Map.of("devices", fewDevices));
            default ->
                addStep(
                        startSeconds,
                        "move_devices",
                        Map.of("devices", fewDevices, "destination_region", chooseOption(scenario.getRegions())));
        }
    }

    private void addStep(double atSeconds, String action, Map<String, Object> arguments) {
        ObjectNode step = Mappers.JSON.createObjectNode().put("at_s", atSeconds).put("action", action);
        steps.add(step.setAll(Mappers.JSON.<ObjectNode>valueToTree(arguments)));
    }

    @SafeVarargs
    private <T> T chooseOption(T... options) {
        return options[random.nextInt(options.length)];
    }

    private <T> T chooseOption(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    private static double roundToMillis(double seconds) {
        return Math.round(seconds * 1000) / 1000.0;
    }
}
