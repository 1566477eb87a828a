package io.gridshed.files.readings;

import io.gridshed.settlement.readings.MeterDiagnosis;

/**
 * A device whose readings or reported power show a meter fault.
 *
 * @param isDisqualified whether events leave the device out of both arms
 */
public record FaultyMeter(String deviceId, String region, MeterDiagnosis diagnosis, boolean isDisqualified) {
    public static final String PATH = "/v1/faulty-meters";
}
