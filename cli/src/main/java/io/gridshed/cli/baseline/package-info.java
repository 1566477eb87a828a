/** The baseline command, which runs the verifier on a readings file. */
@NullMarked
package io.gridshed.cli.baseline;

import org.jspecify.annotations.NullMarked;
