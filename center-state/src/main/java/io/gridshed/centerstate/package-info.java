/** The state that the center derives from its log: events, shares, epochs, the device directory and the audit log. */
@NullMarked
package io.gridshed.centerstate;

import org.jspecify.annotations.NullMarked;
