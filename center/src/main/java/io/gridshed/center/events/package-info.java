/** Previews, creation, amends, approvals and views of events. */
@NullMarked
package io.gridshed.center.events;

import org.jspecify.annotations.NullMarked;
