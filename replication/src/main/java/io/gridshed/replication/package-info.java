/** The replicated log interface, which the control, readings and center logs share. */
@NullMarked
package io.gridshed.replication;

import org.jspecify.annotations.NullMarked;
