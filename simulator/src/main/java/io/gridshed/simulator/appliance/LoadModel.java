package io.gridshed.simulator.appliance;

/** The scenario key {@code fleet.load_model}. */
public enum LoadModel {
    /** Thermal and storage models. Decay and rebound follow from the physics. */
    PHYSICAL,
    /** Loads and responses drawn from the parameters in the scenario. */
    STATISTICAL,
    /** Loads replayed from a readings file, with the responses of {@link #STATISTICAL}. */
    TRACE
}
