/** Starting, watching and stopping a cluster's nodes as processes of this machine. */
@NullMarked
package io.gridshed.cli.process;

import org.jspecify.annotations.NullMarked;
