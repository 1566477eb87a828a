package io.gridshed.cli.machines;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.MappingIterator;
import com.google.common.base.Strings;
import com.google.common.collect.RangeSet;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;

/** The samples of one machine, and what its counters did between two times. */
final class MachineSeries {
    private final String host;

    /** By node, or by the empty string for the operating system; then by time. */
    private final Map<String, NavigableMap<Long, Map<String, Long>>> countersBySource = new HashMap<>();

    MachineSeries(String host) {
        this.host = host;
    }

    /** Keeps only the samples in {@code periods}, since a large run has a million. */
    static MachineSeries readFile(Path directory, String host, RangeSet<Long> periods) {
        var series = new MachineSeries(host);
        Path file = MachineSampler.locateFile(directory, host);
        try (MappingIterator<MachineSample> samples = Mappers.JSON
                .readerFor(MachineSample.class)
                .readValues(new GZIPInputStream(Files.newInputStream(file)))) {
            samples.forEachRemaining(sample -> {
                if (periods.contains(sample.timeMicros())) {
                    series.addSample(sample);
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + file, e);
        }
        return series;
    }

    void addSample(MachineSample sample) {
        countersBySource
                .computeIfAbsent(Strings.nullToEmpty(sample.nodeId()), _ -> new TreeMap<>())
                .put(sample.timeMicros(), sample.counters());
    }

    String getHost() {
        return host;
    }

    /**
     * Returns how much each counter rose in the period, taking the rise between two samples to be even. A counter that fell belongs
     * to a process that has restarted from 0.
     */
    Map<String, Double> computeIncreases(long fromMicros, long toMicros) {
        Map<String, Double> increases = new HashMap<>();
        for (NavigableMap<Long, Map<String, Long>> samples : countersBySource.values()) {
            var previous = requireNonNullElse(samples.floorEntry(fromMicros), samples.firstEntry());
            for (var next = samples.higherEntry(previous.getKey());
                    next != null && previous.getKey() < toMicros;
                    next = samples.higherEntry(next.getKey())) {
                double share = (double) (Math.min(next.getKey(), toMicros) - Math.max(previous.getKey(), fromMicros))
                        / (next.getKey() - previous.getKey());
                for (Map.Entry<String, Long> counter : next.getValue().entrySet()) {
                    long earlier = previous.getValue().getOrDefault(counter.getKey(), 0L);
                    boolean hasRestarted =
                            counter.getValue() < earlier && !MachineSample.CPU_STATES.contains(counter.getKey());
                    increases.merge(
                            counter.getKey(),
                            share * Math.max(0, counter.getValue() - (hasRestarted ? 0 : earlier)),
                            Double::sum);
                }
                previous = next;
            }
        }
        return increases;
    }

    /** Returns the seconds from {@code fromMicros} until {@code counter} had made {@code fraction} of its rise in the period. */
    double findSeconds(String counter, double fraction, long fromMicros, long toMicros) {
        double target = fraction * computeIncreases(fromMicros, toMicros).getOrDefault(counter, 0.0);
        long lowMicros = fromMicros;
        long highMicros = toMicros;
        while (highMicros - lowMicros > 1000) {
            long middleMicros = (lowMicros + highMicros) / 2;
            if (computeIncreases(fromMicros, middleMicros).getOrDefault(counter, 0.0) < target) {
                lowMicros = middleMicros;
            } else {
                highMicros = middleMicros;
            }
        }
        return (highMicros - fromMicros) / 1e6;
    }
}
