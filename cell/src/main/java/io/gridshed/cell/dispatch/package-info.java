/** Runs the round planner on a cell's leader, and answers quotes on every node. */
@NullMarked
package io.gridshed.cell.dispatch;

import org.jspecify.annotations.NullMarked;
