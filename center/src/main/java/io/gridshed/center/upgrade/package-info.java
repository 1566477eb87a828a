/** Reports the progress of a rolling upgrade, and finalizes it. */
@NullMarked
package io.gridshed.center.upgrade;

import org.jspecify.annotations.NullMarked;
