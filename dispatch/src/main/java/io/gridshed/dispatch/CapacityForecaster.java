package io.gridshed.dispatch;

import static io.gridshed.dispatch.forecast.LoadModel.P90_STANDARD_ERRORS;

import io.gridshed.dispatch.forecast.Temperatures;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.forecast.CapacityForecast;
import io.gridshed.proto.forecast.ForecastHour;
import io.gridshed.proto.plan.EventPlan;
import java.util.Arrays;
import java.util.function.DoubleFunction;

/** Previews one event from each of the next whole hours, at the median load and at a low and a high one. Not thread-safe. */
final class CapacityForecaster {
    private static final int HOUR_COUNT = 48;
    /** The standard error of the logarithm of a plan's capacity at a known load, and its rise if no event has measured the plan. */
    private static final double RESPONSE_ERROR = 0.05;

    private static final double UNMEASURED_RESPONSE_ERROR = 0.35;

    /** The devices that an event could select. */
    record Candidates(CandidateSurvey survey, Availability availability) {}

    @FunctionalInterface
    interface Planner {
        EventPlan planEvent(EventSpec spec, Candidates candidates, FleetModel model);
    }

    private final DeviceSelector selector;
    private final FleetModel model;
    private final Planner planner;
    private final EventSpec template;
    private final long hourMillis;
    private final long nowMillis;
    private final ForecastHour[] hours = new ForecastHour[HOUR_COUNT];

    /** @param template gives the length, the scope and the priority. The first hour follows its start. */
    CapacityForecaster(
            DeviceSelector selector,
            FleetModel model,
            Planner planner,
            EventSpec template,
            long hourMillis,
            long nowMillis) {
        this.selector = selector;
        this.model = model;
        this.planner = planner;
        this.template = template;
        this.hourMillis = hourMillis;
        this.nowMillis = nowMillis;
    }

    CapacityForecast forecastCapacity() {
        Candidates first = surveyHour(0);
        Candidates last = surveyHour(HOUR_COUNT - 1);
        forecastHour(0, first);
        forecastHour(HOUR_COUNT - 1, last);
        forecastBetween(0, first, HOUR_COUNT - 1, last);
        return CapacityForecast.newBuilder().addAllHours(Arrays.asList(hours)).build();
    }

    /** A survey scans the region, so the hours between two equal surveys share one. */
    private void forecastBetween(int fromHour, Candidates from, int toHour, Candidates to) {
        if (toHour - fromHour > 1) {
            int hour = (fromHour + toHour) / 2;
            Candidates middle = from.availability().equals(to.availability()) ? from : surveyHour(hour);
            forecastHour(hour, middle);
            forecastBetween(fromHour, from, hour, middle);
            forecastBetween(hour, middle, toHour, to);
        }
    }

    private Candidates surveyHour(int hour) {
        EventSpec spec = createSpec(hour);
        long selectionMillis = Math.max(nowMillis, RoundSchedule.getSelectionMillis(spec));
        CandidateSurvey survey = selector.forecastSurvey(spec, selectionMillis, nowMillis);
        return new Candidates(survey, selector.forecastAvailability(spec, survey, selectionMillis));
    }

    private void forecastHour(int hour, Candidates candidates) {
        EventSpec spec = createSpec(hour);
        DoubleFunction<EventPlan> planAt =
                standardErrors -> planner.planEvent(spec, candidates, model.withLoadErrors(standardErrors));
        EventPlan median = planAt.apply(0);
        double medianWatts = median.getSustainedCapacityWatts();
        double lowLoadWatts = planAt.apply(-P90_STANDARD_ERRORS).getSustainedCapacityWatts();
        double highLoadWatts = planAt.apply(P90_STANDARD_ERRORS).getSustainedCapacityWatts();
        double responseRatio = Math.exp(
                P90_STANDARD_ERRORS * (RESPONSE_ERROR + UNMEASURED_RESPONSE_ERROR * median.getUnmeasuredFraction()));
        // The errors of the load and of the response are independent.
        double lossWatts = Math.hypot(
                Math.max(0, medianWatts - Math.min(lowLoadWatts, highLoadWatts)),
                medianWatts * (1 - 1 / responseRatio));
        double gainWatts = Math.hypot(
                Math.max(0, Math.max(lowLoadWatts, highLoadWatts) - medianWatts), medianWatts * (responseRatio - 1));
        ForecastHour.Builder result = ForecastHour.newBuilder()
                .setStartMillis(spec.getStartMillis())
                .setP10Watts(Math.max(0, medianWatts - lossWatts))
                .setP50Watts(medianWatts)
                .setIsCommandLimited(median.getIsCommandLimited())
                .setP90Watts(medianWatts + gainWatts)
                .setUnmeasuredFraction(median.getUnmeasuredFraction())
                .setHasLoadHistory(candidates.survey().strata().listDeviceTypes().stream()
                        .allMatch(type -> model.getLoadModel(type).hasHistory(nowMillis)));
        new Temperatures(model.getTemperatures())
                .findCelsius(spec.getStartMillis())
                .ifPresent(result::setTemperatureCelsius);
        hours[hour] = result.build();
    }

    private EventSpec createSpec(int hour) {
        long startMillis = (Math.ceilDiv(template.getStartMillis(), hourMillis) + hour) * hourMillis;
        return template.toBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + template.getEndMillis() - template.getStartMillis())
                .build();
    }
}
