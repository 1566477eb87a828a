/** Computes payment runs, and serves the ledger. */
@NullMarked
package io.gridshed.center.payments;

import org.jspecify.annotations.NullMarked;
