/** The model of a fleet by cohort, and the plan of an event that follows from it. */
@NullMarked
package io.gridshed.dispatch.plan;

import org.jspecify.annotations.NullMarked;
