/** The center's state machine of format versions 1 to 4. Its behavior must never change. */
@NullMarked
package io.gridshed.migration.v4.center;

import org.jspecify.annotations.NullMarked;
