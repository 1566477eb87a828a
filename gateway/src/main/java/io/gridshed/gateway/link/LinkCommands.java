package io.gridshed.gateway.link;

import io.gridshed.gateway.link.proto.CyclingAction;
import io.gridshed.gateway.link.proto.LinkCommand;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;

/** Converts commands to and from their form on the link. */
public final class LinkCommands {
    private LinkCommands() {}

    static LinkCommand.Builder encodeCommand(Command command) {
        DesiredState state = command.state();
        LinkCommand.Builder message = LinkCommand.newBuilder()
                .setEpoch(state.getEpoch())
                .setIndex(state.getIndex())
                .setEventId(state.eventId())
                .setEventRevision(state.eventRevision())
                .setComfortMinimumTenths(state.comfortLimit().minimumTenths())
                .setComfortMaximumTenths(state.comfortLimit().maximumTenths())
                .setNotBeforeMs(state.notBeforeMillis())
                .setExpiresAtMs(state.expiresAtMillis())
                .setStartByMs(state.startByMillis())
                .setDeliverByMs(command.deliverByMillis());
        return switch (state.action()) {
            case Action.Release release -> message.setReleaseAtMs(release.releaseAtMillis());
            case Action.SetpointOffset offset -> message.setOffsetTenthsCelsius(offset.offsetTenthsCelsius());
            case Action.Cycling cycling ->
                message.setCycling(CyclingAction.newBuilder()
                        .setOffPercent(cycling.offPercent())
                        .setPeriodS(cycling.periodSeconds()));
            case Action.Precondition precondition ->
                message.setPreconditionTenthsCelsius(precondition.offsetTenthsCelsius());
            case Action.WaterHeaterShed _ -> message.setWaterHeaterShed(true);
            case Action.BatteryDischarge discharge -> message.setBatteryDischargeW(discharge.powerWatts());
            case Action.ChargingLimit limit -> message.setChargingLimitW(limit.limitWatts());
        };
    }

    public static Command decodeCommand(LinkCommand message) {
        Action action = switch (message.getActionCase()) {
            // An action of a later version is a release, which is always safe.
            case RELEASE_AT_MS, ACTION_NOT_SET -> new Action.Release(message.getReleaseAtMs());
            case OFFSET_TENTHS_CELSIUS -> new Action.SetpointOffset(message.getOffsetTenthsCelsius());
            case CYCLING ->
                new Action.Cycling(
                        message.getCycling().getOffPercent(),
                        message.getCycling().getPeriodS());
            case PRECONDITION_TENTHS_CELSIUS -> new Action.Precondition(message.getPreconditionTenthsCelsius());
            case WATER_HEATER_SHED -> new Action.WaterHeaterShed();
            case BATTERY_DISCHARGE_W -> new Action.BatteryDischarge(message.getBatteryDischargeW());
            case CHARGING_LIMIT_W -> new Action.ChargingLimit(message.getChargingLimitW());
        };
        var state = new DesiredState(
                new SequenceNumber(message.getEpoch(), message.getIndex()),
                message.getEventId(),
                message.getEventRevision(),
                action,
                new ComfortLimit(message.getComfortMinimumTenths(), message.getComfortMaximumTenths()),
                message.getNotBeforeMs(),
                message.getExpiresAtMs(),
                message.getStartByMs());
        return new Command(state, message.getDeliverByMs());
    }
}
