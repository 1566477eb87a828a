/** A simulated vendor's cloud, with the batch API of docs/reference/vendor-clouds.md. */
@NullMarked
package io.gridshed.simulator.fleet.cloud;

import org.jspecify.annotations.NullMarked;
