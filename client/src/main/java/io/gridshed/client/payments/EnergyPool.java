package io.gridshed.client.payments;

import org.jspecify.annotations.Nullable;

/**
 * The energy payment that the homes of one program share in one event. The result fields are null while the source has no result.
 *
 * @param verifiedWh the sum of the homes' measurements
 * @param positiveWh the sum of the positive ones, of which each home's is its fraction of {@code energyCents}
 */
public record EnergyPool(
        ProgramRate rate,
        @Nullable Integer resultVersion,
        @Nullable String resultStage,
        @Nullable String resultHash,
        long verifiedWh,
        long positiveWh,
        long energyCents) {}
