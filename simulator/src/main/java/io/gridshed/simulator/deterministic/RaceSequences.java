package io.gridshed.simulator.deterministic;

import static java.util.Comparator.comparingLong;

import io.gridshed.simulator.deterministic.HomeNetwork.Impairment;
import io.gridshed.simulator.deterministic.runtime.EventQueue;

/** Times a request and a fault against each other, in orders that independent draws rarely form. */
final class RaceSequences extends RequestSource {

    /** A link outage in which a device tries each of its nodes several times. */
    private static final long NODE_FAILURE_MICROS = 125 * EventQueue.SECOND;

    /** Longer than the time in which a reachable device must apply a release. */
    private static final long RELEASE_MICROS = 65 * EventQueue.SECOND;

    private final EventRequests events;
    private final RegistryRequests registry;
    private final ExemptionRequests exemptions;
    private final HomeFaults homeFaults;
    private final ServerFaults serverFaults;

    RaceSequences(
            Dependencies dependencies,
            EventRequests events,
            RegistryRequests registry,
            ExemptionRequests exemptions,
            HomeFaults homeFaults,
            ServerFaults serverFaults) {
        super(dependencies);
        this.events = events;
        this.registry = registry;
        this.exemptions = exemptions;
        this.homeFaults = homeFaults;
        this.serverFaults = serverFaults;
    }

    /** A region is paused shortly before an event's end, and resumes after it to an extension that is pending. */
    void extendEventDuringOutage() {
        String region = random.chooseItem(cluster.listCells());
        cluster.getCellState(region).getEvents().stream()
                .filter(event -> event.isRunning() && events.isOwnEvent(event.getEventId()))
                .min(comparingLong(event -> event.getSpec().getEndMillis()))
                .ifPresent(event -> {
                    long leadMicros = random.drawLogUniform(50 * EventQueue.MILLISECOND, 3 * EventQueue.SECOND);
                    long delayMicros = event.getSpec().getEndMillis() * 1000 - leadMicros - context.getNowMicros();
                    if (delayMicros > 0 && delayMicros < context.getRemainingFaultMicros()) {
                        context.queue().scheduleTask(delayMicros, () -> {
                            serverFaults.pauseSite(
                                    region,
                                    leadMicros
                                            + random.drawLogUniform(
                                                    50 * EventQueue.MILLISECOND, 10 * EventQueue.SECOND));
                            events.extendEvent(event.getEventId());
                        });
                    }
                });
    }

    /** Does nothing unless the faults last long enough for the whole sequence. */
    void scheduleLossOfFormerRegion(long firstEventMicros) {
        long lossMicros = firstEventMicros + 10 * EventQueue.SECOND;
        if (context.getRemainingFaultMicros() >= lossMicros + NODE_FAILURE_MICROS + RELEASE_MICROS) {
            context.queue().scheduleTask(firstEventMicros / 2, this::moveDevicesEarly);
            context.queue().scheduleTask(lossMicros, this::cancelWhileFormerRegionIsDown);
        }
    }

    /** Lets the first event command devices whose bootstrap nodes are in another region. */
    private void moveDevicesEarly() {
        for (int count = 0; count < 8; count++) {
            registry.moveDevices();
        }
    }

    /** A moved device loses its link, and its former region loses power. The link returns to a cancel. */
    private void cancelWhileFormerRegionIsDown() {
        homes.stream()
                .filter(home -> home.findFormerRegion().isPresent())
                .findFirst()
                .ifPresent(home -> {
                    context.observer().writeTrace(() -> home.deviceId + " loses its link and its former region");
                    homeFaults.impairLink(home, new Impairment(1, 0, null), NODE_FAILURE_MICROS);
                    serverFaults.cutSitePower(home.findFormerRegion().orElseThrow(), context.getRemainingFaultMicros());
                    context.queue().scheduleTask(EventQueue.SECOND, events::cancelRunningEvents);
                });
    }

    /** Imports a few devices into an exempt home, each while its link delays a curtailment. */
    void importIntoExemptHome() {
        // No other request names this home.
        String homeId = "home-3";
        exemptions.exemptHome(homeId);
        for (SimulatedHome home : random.shuffleItems(homes).subList(0, 3)) {
            home.awaitCurtailment(() -> {
                if (context.hasFaults()) {
                    homeFaults.impairLink(home, new Impairment(0, 1, null), 10 * EventQueue.SECOND);
                    operator.runLater(0, () -> registry.importIntoHome(home, homeId));
                }
            });
        }
    }
}
