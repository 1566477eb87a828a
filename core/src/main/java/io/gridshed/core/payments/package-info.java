/** Computes what each home is owed for events and seasons. */
@NullMarked
package io.gridshed.core.payments;

import org.jspecify.annotations.NullMarked;
