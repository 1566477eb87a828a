/** Premises meters: the center's registry of their homes and accounts, and the rules of their series. */
@NullMarked
package io.gridshed.settlement.premises;

import org.jspecify.annotations.NullMarked;
