/** Queries over the observations, which are partitioned among the nodes of a cell. */
@NullMarked
package io.gridshed.cell.observation;

import org.jspecify.annotations.NullMarked;
