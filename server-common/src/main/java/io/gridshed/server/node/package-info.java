/** What every server process shares: its context, clock and life cycle. */
@NullMarked
package io.gridshed.server.node;

import org.jspecify.annotations.NullMarked;
