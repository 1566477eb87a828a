/** The scenario keys that describe devices, links and clocks. */
@NullMarked
package io.gridshed.simulator.fleet.settings;

import org.jspecify.annotations.NullMarked;
