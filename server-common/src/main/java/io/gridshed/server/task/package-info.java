/** Background tasks and timed waits, on the system's threads and time or on simulated ones. */
@NullMarked
package io.gridshed.server.task;

import org.jspecify.annotations.NullMarked;
