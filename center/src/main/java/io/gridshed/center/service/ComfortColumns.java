package io.gridshed.center.service;

import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.csv.CsvReader.Column;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;

/** The comfort limits of a device file. Their ranges exclude degrees Fahrenheit and fractions of 1. */
final class ComfortColumns {
    private final Column minimum;
    private final Column maximum;

    ComfortColumns(CsvReader reader) {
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

    private static int parseTenths(Column column, DeviceType type, boolean isMinimum) {
        if (column.isEmpty()) {
            return 0;
        }
        double limit = switch (type) {
            case THERMOSTAT -> parseCelsius(column, isMinimum ? 30 : 45);
            case WATER_HEATER -> parseCelsius(column, isMinimum ? 65 : 85);
            case BATTERY, EV_CHARGER -> parsePercent(column);
        };
        return (int) Math.round(limit * 10);
    }

    private static double parseCelsius(Column column, int maxCelsius) {
        double celsius = column.getDouble();
        if (celsius < 0 || celsius > maxCelsius) {
            throw column.createError(
                    "must be from 0 to " + maxCelsius + " degrees Celsius; convert degrees Fahrenheit");
        }
        return celsius;
    }

    private static double parsePercent(Column column) {
        double percent = column.getDouble();
        if (percent < 0 || percent > 100) {
            throw column.createError("must be from 0 to 100 percent");
        }
        if (percent > 0 && percent <= 1) {
            throw column.createError("is probably a fraction; write it in percent, as " + Math.round(percent * 100));
        }
        return percent;
    }
}
