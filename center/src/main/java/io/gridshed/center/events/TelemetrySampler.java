package io.gridshed.center.events;

import com.google.common.collect.Lists;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.operator.TelemetrySample;
import io.gridshed.client.operator.TelemetrySample.Figure;
import io.gridshed.client.operator.TelemetrySample.Figures;
import io.gridshed.client.operator.TelemetrySample.Quality;
import io.gridshed.client.operator.TelemetrySample.RegionSample;
import io.gridshed.proto.observation.TelemetryValue;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.registry.RegionViews;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes samples from the regions' last answers to the status calls. It calls nobody, and so never blocks. Thread-safe. */
public record TelemetrySampler(CellLinks links, TimeSource clock) {
    /** Outlasts a region's election. With one interval more, a partition shows within 10 s. */
    private static final long CONTACT_TIMEOUT_MILLIS = 7000;

    /** Each figure is renewed well within this time, unless the region's task for it has stalled. */
    private static final long MAX_AGE_MILLIS = 120_000;

    public TelemetrySample takeSample() {
        long nowMillis = clock.getEpochMillis();
        CellMap cellMap = links.getCellMap();
        List<RegionSample> regions = cellMap.listRegions().stream()
                .map(region -> sumCells(
                        region,
                        cellMap.listCells(region).stream()
                                .map(cell -> links.getLink(cell).getLastContact())
                                .toList(),
                        clock.getMonotonicNanos()))
                .toList();
        return new TelemetrySample(
                Instant.ofEpochMilli(nowMillis - nowMillis % TelemetrySample.INTERVAL.toMillis()),
                sumRegions(regions),
                regions);
    }

    /** A figure of a region is bad if that of one cell is, so that no part passes for the whole. */
    static RegionSample sumCells(String region, List<Optional<CellLink.Contact>> contacts, long nowNanos) {
        List<RegionSample> samples =
                Lists.transform(contacts, contact -> sampleRegion(region, contact.orElse(null), nowNanos));
        List<RegionSample> populated = new ArrayList<>();
        double reportingCount = 0;
        long deviceCount = 0;
        for (int index = 0; index < contacts.size(); index++) {
            RegionStatus status =
                    contacts.get(index).map(CellLink.Contact::status).orElse(RegionStatus.getDefaultInstance());
            RegionSample sample = samples.get(index);
            boolean isEmpty = sample.isConnected() && isServing(status) && status.getDeviceCount() == 0;
            if (!isEmpty) {
                populated.add(sample);
                reportingCount += status.getReportingCount();
                deviceCount += status.getDeviceCount();
            }
        }
        if (populated.isEmpty()) {
            return samples.getFirst();
        }
        return new RegionSample(
                region,
                populated.stream().allMatch(RegionSample::isConnected),
                populated.stream().allMatch(sample -> sample.reportingFraction() != null)
                        ? Double.valueOf(reportingCount / deviceCount)
                        : null,
                sumRegions(populated));
    }

    private static boolean isServing(RegionStatus status) {
        return status.getEpoch() != 0 && !status.getIsRebuilding();
    }

    static RegionSample sampleRegion(String region, CellLink.@Nullable Contact contact, long nowNanos) {
        RegionStatus status = contact == null ? RegionStatus.getDefaultInstance() : contact.status();
        long contactAgeMillis = contact == null ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - contact.receivedNanos());
        boolean isConnected = contact != null && contactAgeMillis < CONTACT_TIMEOUT_MILLIS;
        boolean isValid = isConnected && isServing(status);
        long regionMillis = status.getRegionTimeMillis() + contactAgeMillis;
        return new RegionSample(
                region,
                isConnected,
                isValid && status.getDeviceCount() > 0
                        ? Double.valueOf((double) status.getReportingCount() / status.getDeviceCount())
                        : null,
                new Figures(
                        createFigure(status.getLoad(), regionMillis, isValid),
                        createFigure(status.getShed(), regionMillis, isValid),
                        createFigure(
                                status.getAvailable(),
                                regionMillis,
                                isValid && status.getLoad().hasWatts())));
    }

    static Figures sumRegions(List<RegionSample> regions) {
        return new Figures(
                sumFigures(regions, Figures::load),
                sumFigures(regions, Figures::shed),
                sumFigures(regions, Figures::available));
    }

    private static Figure createFigure(TelemetryValue value, long regionMillis, boolean isValid) {
        if (!value.hasWatts()) {
            return new Figure(null, null, Quality.BAD);
        }
        long ageMillis = Math.max(0, regionMillis - value.getTimeMillis());
        return isValid && ageMillis <= MAX_AGE_MILLIS
                ? new Figure(
                        RegionViews.toMegawatts(value.getWatts()),
                        ageMillis,
                        value.getIsUncertain() ? Quality.UNCERTAIN : Quality.GOOD)
                : new Figure(null, ageMillis, Quality.BAD);
    }

    private static Figure sumFigures(List<RegionSample> regions, Function<Figures, Figure> getFigure) {
        List<Figure> figures =
                regions.stream().map(RegionSample::figures).map(getFigure).toList();
        Quality quality = figures.stream()
                .map(Figure::quality)
                .max(Comparator.naturalOrder())
                .orElse(Quality.BAD);
        double watts = figures.stream()
                .map(Figure::mw)
                .filter(Objects::nonNull)
                .mapToDouble(mw -> mw * 1e6)
                .sum();
        return new Figure(
                quality == Quality.BAD ? null : RegionViews.toMegawatts(watts),
                figures.stream()
                        .map(Figure::ageMs)
                        .filter(Objects::nonNull)
                        .max(Comparator.naturalOrder())
                        .orElse(null),
                quality);
    }
}
