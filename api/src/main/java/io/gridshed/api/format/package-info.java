/** JSON and YAML mapping, and the error for invalid input. */
@NullMarked
package io.gridshed.api.format;

import org.jspecify.annotations.NullMarked;
