package io.gridshed.cell.control;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.forecast.CapacityForecast;
import io.gridshed.proto.observation.TelemetryValue;

/** Answers the center's quotes and previews. */
@FunctionalInterface
public interface CapacityQuoter {
    /** Is called on any node and on several threads, after a read barrier. It may scan the registry. */
    CapacityQuote quoteCapacity(EventSpec spec);

    /** Previews an event like {@code template} from each of the next hours. */
    default CapacityForecast forecastCapacity(EventSpec template) {
        return CapacityForecast.getDefaultInstance();
    }

    /** Returns, without computing, the last quote for an emergency of the whole region. It has no capacity if there is none. */
    default CapacityQuote getStandingQuote() {
        return CapacityQuote.getDefaultInstance();
    }

    /** Returns the standing quote's capacity with its time. */
    default TelemetryValue getAvailablePower() {
        return TelemetryValue.getDefaultInstance();
    }

    /** Returns the sum of the events' last measurements. */
    default TelemetryValue getShedPower() {
        return TelemetryValue.getDefaultInstance();
    }
}
