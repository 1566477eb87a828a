/** Brings each region to the state that the center has committed for it. */
@NullMarked
package io.gridshed.center.reconciliation;

import org.jspecify.annotations.NullMarked;
