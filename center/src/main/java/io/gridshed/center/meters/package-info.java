/** The import of premises meters. */
@NullMarked
package io.gridshed.center.meters;

import org.jspecify.annotations.NullMarked;
