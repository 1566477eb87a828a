/** Device selection, live shed estimation and feedback control. */
@NullMarked
package io.gridshed.dispatch;

import org.jspecify.annotations.NullMarked;
