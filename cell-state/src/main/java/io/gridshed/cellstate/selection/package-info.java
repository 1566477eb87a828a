/** The committed inputs of selection, and the encoding of a round as a key and a boundary per stratum. */
@NullMarked
package io.gridshed.cellstate.selection;

import org.jspecify.annotations.NullMarked;
