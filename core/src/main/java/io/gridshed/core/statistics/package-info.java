/** Formulas that dispatch and verification share. */
@NullMarked
package io.gridshed.core.statistics;

import org.jspecify.annotations.NullMarked;
