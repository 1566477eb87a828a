/** The device tables and encodings of format versions 1 to 4. Their behavior must never change. */
@NullMarked
package io.gridshed.migration.v4.device;

import org.jspecify.annotations.NullMarked;
