package io.gridshed.dispatch.plan;

/** Predicts the controllable power of one device type's uncommanded devices, relative to their rated power. */
@FunctionalInterface
public interface LoadForecast {
    double getLoadRatio(long timeMillis);
}
