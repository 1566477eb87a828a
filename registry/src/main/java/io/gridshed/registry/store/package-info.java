/** The key-value tables that hold the state which grows with age. */
@NullMarked
package io.gridshed.registry.store;

import org.jspecify.annotations.NullMarked;
