/** The audit log commands. */
@NullMarked
package io.gridshed.cli.audit;

import org.jspecify.annotations.NullMarked;
