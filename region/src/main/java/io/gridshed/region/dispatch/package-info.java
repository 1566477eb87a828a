/** Runs the round planner on a cell's leader, and answers quotes on every node. */
@NullMarked
package io.gridshed.region.dispatch;

import org.jspecify.annotations.NullMarked;
