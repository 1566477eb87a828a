package io.gridshed.simulator.runner;

import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.client.operator.RoundStatus;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.history.RoundRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Copies the devices of every committed round from the operator API into the history. */
final class RoundRecorder {
    private RoundRecorder() {}

    private record RoundSource(String eventId, RegionEventStatus cell, RoundStatus round) {}

    /** @throws IOException if a region does not answer, because a history without its rounds cannot be checked */
    static void recordRounds(OperatorClient center, List<String> eventIds, ServerRowWriter output) throws IOException {
        List<RoundSource> sources = new ArrayList<>();
        for (EventStatus status : ConcurrentRequests.sendRequests(eventIds, center::getEventStatus)
                .toList()) {
            String eventId = status.event().eventId();
            if (!status.unreachableRegions().isEmpty()) {
                throw new IOException(
                        "Cannot read the rounds of event " + eventId + " in " + status.unreachableRegions());
            }
            for (RegionEventStatus region : status.listCellStatuses()) {
                region.rounds().forEach(round -> sources.add(new RoundSource(eventId, region, round)));
            }
        }
        ConcurrentRequests.sendRequests(sources, source -> {
                    try {
                        return readRound(center, source.eventId(), source.cell(), source.round());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e.getMessage(), e);
                    }
                })
                .forEach(output::addRound);
    }

    private static RoundRecord readRound(
            OperatorClient center, String eventId, RegionEventStatus cell, RoundStatus round) throws IOException {
        List<String> addedIds = new ArrayList<>();
        List<String> releasedIds = new ArrayList<>();
        if (round.addedCount() + round.releasedCount() > 0) {
            center.readRoundDevices(
                    eventId,
                    cell.region(),
                    cell.cell(),
                    round.round(),
                    (deviceId, isAdded) -> (isAdded ? addedIds : releasedIds).add(deviceId));
        }
        return new RoundRecord(
                eventId,
                cell.getCellName(),
                round.round(),
                round.revision(),
                round.epoch(),
                round.controlIndex(),
                ReferenceClock.toMicros(round.time()),
                addedIds,
                releasedIds);
    }
}
