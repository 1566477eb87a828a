/** What every node contributes to a rolling upgrade. */
@NullMarked
package io.gridshed.server.upgrade;

import org.jspecify.annotations.NullMarked;
