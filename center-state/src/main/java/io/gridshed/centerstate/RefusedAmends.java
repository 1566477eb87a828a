package io.gridshed.centerstate;

import com.google.common.collect.Maps;
import io.gridshed.proto.center.AmendedValues;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import java.util.Collection;

/** Takes back the amends that no region applied, because the event was over there when they arrived. */
final class RefusedAmends {
    private RefusedAmends() {}

    /** Stores the values of {@code current} in {@code amended}, until every region has answered. */
    static void saveValues(EventRecord current, EventRecord.Builder amended) {
        AmendedValues.Builder values = amended.addAmendedValuesBuilder()
                .setPrecoolMillis(current.getPrecoolMillis())
                .setAmendRevision(amended.getRevision())
                .setTargetWatts(current.getTargetWatts())
                .setStartMillis(current.getStartMillis())
                .setEndMillis(current.getEndMillis())
                .setRestoreWindowMillis(current.getRestoreWindowMillis())
                .setRampInMillis(current.getRampInMillis())
                .setCommandLimitPercent(current.getCommandLimitPercent())
                .addAllSteps(current.getStepsList())
                .setPriority(current.getPriority())
                .setScope(current.getScope())
                .addAllNamedRegions(current.getNamedRegionsList())
                .putAllShareWatts(Maps.transformValues(current.getSharesMap(), Share::getWatts));
        if (current.hasReturnLimits()) {
            values.setReturnLimits(current.getReturnLimits());
        }
        if (current.hasActions()) {
            values.setActions(current.getActions());
        }
    }

    static EventRecord revertRefusedAmends(EventRecord event) {
        Collection<Share> shares = event.getSharesMap().values();
        if (event.getAmendedValuesCount() == 0 || shares.stream().anyMatch(EventTable::isUndelivered)) {
            return event;
        }
        int appliedRevision = shares.stream()
                .mapToInt(EventTable::getLastAcceptedRevision)
                .max()
                .orElse(0);
        EventRecord.Builder reverted = event.toBuilder().clearAmendedValues();
        event.getAmendedValuesList().stream()
                .filter(values -> values.getAmendRevision() > appliedRevision)
                .findFirst()
                .ifPresent(values -> {
                    reverted.setTargetWatts(values.getTargetWatts())
                            .setStartMillis(values.getStartMillis())
                            .setEndMillis(values.getEndMillis())
                            .setRestoreWindowMillis(values.getRestoreWindowMillis())
                            .setRampInMillis(values.getRampInMillis())
                            .setCommandLimitPercent(values.getCommandLimitPercent())
                            .clearSteps()
                            .addAllSteps(values.getStepsList())
                            .setPrecoolMillis(values.getPrecoolMillis())
                            .clearReturnLimits()
                            .clearActions();
                    if (values.hasReturnLimits()) {
                        reverted.setReturnLimits(values.getReturnLimits());
                    }
                    if (values.hasActions()) {
                        reverted.setActions(values.getActions());
                    }
                    if (values.hasPriority()) {
                        reverted.setPriority(values.getPriority());
                    }
                    if (values.hasScope()) {
                        reverted.setScope(values.getScope())
                                .clearNamedRegions()
                                .addAllNamedRegions(values.getNamedRegionsList());
                    }
                    values.getShareWattsMap()
                            .forEach((region, watts) -> reverted.putShares(
                                    region,
                                    event.getSharesOrThrow(region).toBuilder()
                                            .setWatts(watts)
                                            .build()));
                });
        return reverted.build();
    }
}
