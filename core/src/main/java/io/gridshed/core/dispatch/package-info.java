/** Device selection, live shed estimation and feedback control. */
@NullMarked
package io.gridshed.core.dispatch;

import org.jspecify.annotations.NullMarked;
