package io.gridshed.simulator.deterministic;

import io.gridshed.simulator.deterministic.runtime.EventQueue;
import java.util.List;

/** Draws the times and kinds of the operator's requests. */
final class Workload extends RequestSource {
    /** By then the cluster has usually enrolled the devices, and they have connected. */
    private static final long START_DELAY_MICROS = 15 * EventQueue.SECOND;

    private static final double BURST_PROBABILITY = 0.3;

    final EventRequests events;
    final RegistryRequests registry;
    final ResultRequests results;

    private final ExemptionRequests exemptions;
    private final MedicalListRequests medicalLists;
    private final OpenAdrRequests openAdr;
    private final SiteRecovery recovery;
    private final Dependencies dependencies;

    Workload(Dependencies dependencies) {
        super(dependencies);
        this.dependencies = dependencies;
        events = new EventRequests(dependencies);
        registry = new RegistryRequests(dependencies);
        results = new ResultRequests(dependencies);
        exemptions = new ExemptionRequests(dependencies);
        medicalLists = new MedicalListRequests(dependencies, registry);
        openAdr = new OpenAdrRequests(dependencies);
        recovery = new SiteRecovery(dependencies, registry);
    }

    void startRequests(HomeFaults homeFaults, ServerFaults serverFaults) {
        context.queue().scheduleTask(START_DELAY_MICROS, events::submitEvent);
        List<Runnable> actions = List.of(
                events::submitEvent,
                events::submitEvent,
                events::amendEvent,
                events::amendEvent,
                events::cancelRecentEvent,
                events::cancelRecentEvent,
                exemptions::exemptDevices,
                registry::moveDevices,
                registry::removeAndEnrollDevice,
                operator::replayRequest);
        context.repeatDuringFaults(
                START_DELAY_MICROS + 1,
                context.parameters().requestGapMicros(),
                () -> random.chooseItem(actions).run());

        registry.definePrograms();
        openAdr.createProgram();
        repeatInSomeSeeds(0.4, 12, () -> chooseHomes(homes).forEach(homeFaults::disconnectHome));
        repeatInSomeSeeds(0.2, 3, serverFaults::cutOffAnySite);
        repeatInSomeSeeds(0.6, 20, registry::updateDevices);
        repeatInSomeSeeds(0.4, 8, registry::moveDevices);
        repeatInSomeSeeds(0.3, 4, registry::changeAnyProgram);
        repeatInSomeSeeds(0.4, 6, registry::removeAndEnrollInAnyRegion);
        repeatInSomeSeeds(0.4, 8, registry::rotateKey);
        repeatInSomeSeeds(0.7, 12, exemptions::addRemovableExemption);
        repeatInSomeSeeds(0.5, 8, exemptions::removeExemption);
        repeatInSomeSeeds(0.3, 6, exemptions::reuseIdempotencyKey);
        repeatInSomeSeeds(0.3, 8, medicalLists::sendRequest);
        repeatInSomeSeeds(0.4, 12, openAdr::sendRequest);
        repeatInSomeSeeds(0.5, 6, recovery::impairArchive);
        repeatInSomeSeeds(0.5, 4, recovery::loseSites);
        var races = new RaceSequences(dependencies, events, registry, exemptions, homeFaults, serverFaults);
        repeatInSomeSeeds(0.2, 6, races::extendEventDuringOutage);
        if (random.drawBoolean(0.8)) {
            races.scheduleLossOfFormerRegion(START_DELAY_MICROS);
        }
        if (random.drawBoolean(0.2)) {
            context.queue().scheduleTask(START_DELAY_MICROS - 1, races::importIntoExemptHome);
        }
        if (context.parameters().hasResults()) {
            repeatInSomeSeeds(0.5, 10, results::correctReading);
            repeatInSomeSeeds(0.5, 8, results::importReadings);
            repeatInSomeSeeds(0.8, 40, results::fetchResult);
        }
    }

    /**
     * Each seed has a random subset of these requests at random rates, so that no request hides the effects of another in
     * every run.
     *
     * @param maxMeanCount the highest mean number of draws in one run
     */
    private void repeatInSomeSeeds(double seedProbability, int maxMeanCount, Runnable action) {
        if (random.drawBoolean(seedProbability)) {
            long minGapMicros = context.parameters().faultMicros() / maxMeanCount;
            context.repeatDuringFaults(
                    START_DELAY_MICROS + 1, random.drawLogUniform(minGapMicros, 4 * minGapMicros), () -> {
                        do {
                            action.run();
                        } while (random.drawBoolean(BURST_PROBABILITY));
                    });
        }
    }
}
