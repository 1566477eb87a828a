/** Computes what each home is owed for events and seasons. */
@NullMarked
package io.gridshed.settlement.payments;

import org.jspecify.annotations.NullMarked;
