/** A scenario's cluster on this machine, with faults of links, clocks and disks injected from outside its processes. */
@NullMarked
package io.gridshed.cli.deployment;

import org.jspecify.annotations.NullMarked;
