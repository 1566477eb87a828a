/** The baseline methods that turn interval readings into shed energy per device. */
@NullMarked
package io.gridshed.settlement.verification;

import org.jspecify.annotations.NullMarked;
