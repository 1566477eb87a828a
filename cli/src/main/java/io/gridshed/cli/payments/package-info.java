/** The commands for payments and markets. */
@NullMarked
package io.gridshed.cli.payments;

import org.jspecify.annotations.NullMarked;
