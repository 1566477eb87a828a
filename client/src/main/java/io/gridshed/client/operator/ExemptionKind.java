package io.gridshed.client.operator;

/** Why devices must not be curtailed. Both kinds have the same effect. */
public enum ExemptionKind {
    /** The utility's decision, for example for a medical need. */
    EXEMPTION,
    /** The customer's choice, entered by an operator. */
    OPT_OUT
}
