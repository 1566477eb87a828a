/** Formulas that dispatch and verification share. */
@NullMarked
package io.gridshed.registry.statistics;

import org.jspecify.annotations.NullMarked;
