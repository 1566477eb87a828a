package io.gridshed.center.devices;

import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.Unit;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The comfort limits of a device file. Their ranges exclude degrees Fahrenheit and fractions of 1. */
final class ComfortColumns {
    private final CsvReader reader;
    private final Column minimum;
    private final Column maximum;

    private record RetainedLimit(double value, boolean isMinimum) {
        @Override
        public String toString() {
            return (isMinimum ? "comfort_min=" : "comfort_max=") + value;
        }
    }

    ComfortColumns(CsvReader reader) {
        this.reader = reader;
        minimum = reader.getColumn("comfort_min");
        maximum = reader.getColumn("comfort_max");
    }

    /** Sets the limits whose columns the file has. {@code device} must have its type. */
    void parseInto(DeviceRecord.Builder device) {
        DeviceType type = DeviceType.ALL.get(device.getDeviceType());
        if (minimum.isPresent()) {
            device.setComfortMinimumTenths(parseTenths(minimum, type, /* isMinimum= */ true));
        }
        if (maximum.isPresent()) {
            device.setComfortMaximumTenths(parseTenths(maximum, type, /* isMinimum= */ false));
        }
    }

    /** Streams the limits of {@code device} whose columns the file lacks, each as NAME=VALUE. */
    Stream<String> streamRetainedLimits(DeviceRecord device) {
        return listRetainedLimits(device).stream().map(RetainedLimit::toString);
    }

    /** An earlier release kept a limit through a change of type, so an enrolled limit may be out of range. */
    void checkRetainedRanges(DeviceRecord device) {
        for (RetainedLimit limit : listRetainedLimits(device)) {
            findDefect(limit.value(), DeviceType.ALL.get(device.getDeviceType()), limit.isMinimum())
                    .ifPresent(defect -> {
                        throw reader.createError("the enrolled %s %s; add that column".formatted(limit, defect));
                    });
        }
    }

    private List<RetainedLimit> listRetainedLimits(DeviceRecord device) {
        List<RetainedLimit> limits = new ArrayList<>();
        if (!minimum.isPresent() && device.getComfortMinimumTenths() != 0) {
            limits.add(new RetainedLimit(device.getComfortMinimumTenths() / 10.0, /* isMinimum= */ true));
        }
        if (!maximum.isPresent() && device.getComfortMaximumTenths() != 0) {
            limits.add(new RetainedLimit(device.getComfortMaximumTenths() / 10.0, /* isMinimum= */ false));
        }
        return limits;
    }

    private static int parseTenths(Column column, DeviceType type, boolean isMinimum) {
        if (column.isEmpty()) {
            return 0;
        }
        // One column holds temperatures and percentages, and its declared unit concerns one of the two.
        Unit unit = type == DeviceType.BATTERY || type == DeviceType.EV_CHARGER ? Unit.PERCENT : Unit.CELSIUS;
        double limit = column.getQuantity(
                column.findUnit().filter(unit::isConvertibleTo).orElse(unit), unit);
        Optional<String> defect = findDefect(limit, type, isMinimum);
        if (defect.isPresent()) {
            throw column.createError(defect.get());
        }
        return (int) Math.round(limit * 10);
    }

    private static Optional<String> findDefect(double limit, DeviceType type, boolean isMinimum) {
        return switch (type) {
            case THERMOSTAT -> findCelsiusDefect(limit, isMinimum ? 30 : 45);
            case WATER_HEATER -> findCelsiusDefect(limit, isMinimum ? 65 : 85);
            case BATTERY, EV_CHARGER -> findPercentDefect(limit);
        };
    }

    private static Optional<String> findCelsiusDefect(double celsius, int maxCelsius) {
        return celsius < 0 || celsius > maxCelsius
                ? Optional.of("must be from 0 to " + maxCelsius
                        + " degrees Celsius; convert degrees Fahrenheit, or declare that unit with --mapping")
                : Optional.empty();
    }

    private static Optional<String> findPercentDefect(double percent) {
        if (percent < 0 || percent > 100) {
            return Optional.of("must be from 0 to 100 percent");
        }
        // A limit is stored and exported in tenths.
        return percent > 0 && Math.round(percent * 10) <= 10
                ? Optional.of(
                        "is probably a fraction; write it in percent, as " + Math.min(100, Math.round(percent * 100)))
                : Optional.empty();
    }
}
