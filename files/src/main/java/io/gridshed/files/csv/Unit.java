package io.gridshed.files.csv;

/** A unit that a mapping or a file can declare for a column. */
public enum Unit {
    W("power", 1),
    KW("power", 1e3),
    MW("power", 1e6),
    WH("energy", 1),
    KWH("energy", 1e3),
    MWH("energy", 1e6),
    SECONDS("time", 1),
    MINUTES("time", 60),
    PERCENT("ratio", 1),
    FRACTION("ratio", 100),
    CELSIUS("temperature", 9),
    FAHRENHEIT("temperature", 5);

    private final String quantity;
    private final double scale;

    Unit(String quantity, double scale) {
        this.quantity = quantity;
        this.scale = scale;
    }

    public boolean isConvertibleTo(Unit target) {
        return quantity.equals(target.quantity);
    }

    public double convertValue(double value, Unit target) {
        return this == target
                ? value
                : (value - (this == FAHRENHEIT ? 32 : 0)) * scale / target.scale + (target == FAHRENHEIT ? 32 : 0);
    }
}
