/** Enrollment, changes and views of devices. */
@NullMarked
package io.gridshed.center.devices;

import org.jspecify.annotations.NullMarked;
