/** Background tasks and timed waits, on the system's threads and time or on simulated ones. */
@NullMarked
package io.gridshed.api.task;

import org.jspecify.annotations.NullMarked;
