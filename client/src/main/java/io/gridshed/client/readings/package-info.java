/** The reports of reading imports. */
@NullMarked
package io.gridshed.client.readings;

import org.jspecify.annotations.NullMarked;
