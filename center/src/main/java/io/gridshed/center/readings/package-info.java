/** Checks readings files and delivers them to the regions. */
@NullMarked
package io.gridshed.center.readings;

import org.jspecify.annotations.NullMarked;
