/** The parsing that all stored formats share. */
@NullMarked
package io.gridshed.registry.format;

import org.jspecify.annotations.NullMarked;
