/** The processes through which equipment that speaks other protocols reaches a cell. */
@NullMarked
package io.gridshed.connector;

import org.jspecify.annotations.NullMarked;
