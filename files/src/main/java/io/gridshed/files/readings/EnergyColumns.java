package io.gridshed.files.readings;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.Unit;
import io.gridshed.files.readings.ReadingRows.Quality;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns that say how to read a row's energy: its unit, multiplier, direction and quality. */
final class EnergyColumns {
    private final Column unit;
    private final Column multiplier;
    private final Column direction;
    private final List<Column> qualities;

    /** The columns that can have the energy of a row with one interval. */
    record Values(Column wattHours, Column kilowattHours, Column energy, Column export) {
        static final String REQUIRED_COLUMN = "energy_wh or energy_kwh or energy";

        Values(CsvReader reader) {
            this(
                    reader.getColumn("energy_wh"),
                    reader.getColumn("energy_kwh"),
                    reader.getColumn("energy"),
                    reader.getColumn("export_kwh"));
        }

        Column selectColumn() {
            return wattHours.isEmpty() ? (kilowattHours.isEmpty() ? energy : kilowattHours) : wattHours;
        }
    }

    EnergyColumns(CsvReader reader) {
        unit = reader.getColumn("unit");
        multiplier = reader.getColumn("multiplier");
        direction = reader.getColumn("direction");
        qualities = reader.listColumns("quality");
    }

    boolean hasDirection() {
        return direction.isPresent();
    }

    List<Column> getQualityColumns() {
        return qualities;
    }

    /** Returns delivered, received, net or {@link ColumnMapping#SKIP}. */
    String readFlow() {
        return direction.isPresent() ? direction.getCode() : "net";
    }

    /** Returns null for a row that is no active energy, or that the mapping leaves out. */
    @Nullable
    Quality readQuality() {
        return readQuality(qualities);
    }

    /** Returns the worst quality in {@code columns}, or null as {@link #readQuality()} does. */
    @Nullable
    Quality readQuality(List<Column> columns) {
        List<String> codes = columns.isEmpty() ? List.of() : List.copyOf(Lists.transform(columns, Column::getCode));
        if ((unit.isPresent() && unit.getCode().equals(ColumnMapping.SKIP))
                || readFlow().equals(ColumnMapping.SKIP)
                || codes.contains(ColumnMapping.SKIP)) {
            return null;
        }
        return codes.contains("missing")
                ? Quality.MISSING
                : codes.contains("estimated") ? Quality.ESTIMATED : Quality.ACTUAL;
    }

    double readMultiplier() {
        double factor = multiplier.isPresent() ? multiplier.getDouble() : 1;
        if (factor <= 0) {
            throw multiplier.createError("must be above 0");
        }
        return factor;
    }

    /** Returns the energy in one of the {@link Values}, without the multiplier. */
    double readWattHours(Column value) {
        Unit namedUnit = switch (value.getMeaning()) {
            case "energy" -> null;
            case "energy_wh" -> Unit.WH;
            default -> Unit.KWH;
        };
        return value.getQuantity(resolveUnit(value, namedUnit), Unit.WH);
    }

    /** @param namedUnit the unit in the name of the column {@code value} */
    Unit resolveUnit(Column value, @Nullable Unit namedUnit) {
        Unit declared = value.findUnit().orElse(namedUnit);
        Unit stated = unit.isEmpty() ? declared : Unit.valueOf(Ascii.toUpperCase(unit.getCode()));
        if (stated == null) {
            throw value.createError("has no unit; add a unit column, or pass --mapping with {units: {\"%s\": kwh}}"
                    .formatted(value.getName()));
        }
        if (declared != null && declared != stated) {
            throw unit.createError("contradicts the unit of the column %s. If it is right, pass --mapping with %s"
                    .formatted(value.getName(), ColumnMapping.formatColumn(value.getName(), "energy")));
        }
        return stated;
    }
}
