/** Replays the logs of earlier releases, and converts their state to the present formats. */
@NullMarked
package io.gridshed.migration;

import org.jspecify.annotations.NullMarked;
