/** The regional verifier, which computes result versions and stores them in the readings log. */
@NullMarked
package io.gridshed.cell.results;

import org.jspecify.annotations.NullMarked;
