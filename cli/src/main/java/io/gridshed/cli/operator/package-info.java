/** What the commands that call the operator API share. */
@NullMarked
package io.gridshed.cli.operator;

import org.jspecify.annotations.NullMarked;
