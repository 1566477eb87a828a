/** Regions, nodes and connectors. */
@NullMarked
package io.gridshed.center.topology;

import org.jspecify.annotations.NullMarked;
