/** JSON and YAML mapping, and the error for invalid input. */
@NullMarked
package io.gridshed.files.format;

import org.jspecify.annotations.NullMarked;
