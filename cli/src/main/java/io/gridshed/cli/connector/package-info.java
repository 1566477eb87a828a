/** The commands that add, run and list connectors. */
@NullMarked
package io.gridshed.cli.connector;

import org.jspecify.annotations.NullMarked;
