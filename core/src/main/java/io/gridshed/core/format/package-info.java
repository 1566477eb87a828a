/** The parsing that all stored formats share. */
@NullMarked
package io.gridshed.core.format;

import org.jspecify.annotations.NullMarked;
