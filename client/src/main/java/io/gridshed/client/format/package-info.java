/** JSON and YAML mapping, and the error for invalid input. */
@NullMarked
package io.gridshed.client.format;

import org.jspecify.annotations.NullMarked;
