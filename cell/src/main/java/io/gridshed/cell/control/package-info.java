/** The runtime around a region's control log: appends, read barriers, region time, RPC and the local operator API. */
@NullMarked
package io.gridshed.cell.control;

import org.jspecify.annotations.NullMarked;
