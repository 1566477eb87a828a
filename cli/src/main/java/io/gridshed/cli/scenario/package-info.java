/** The scenario and demo commands. */
@NullMarked
package io.gridshed.cli.scenario;

import org.jspecify.annotations.NullMarked;
