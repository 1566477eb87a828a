/** The command that reproduces the published performance figures. */
@NullMarked
package io.gridshed.cli.bench;

import org.jspecify.annotations.NullMarked;
