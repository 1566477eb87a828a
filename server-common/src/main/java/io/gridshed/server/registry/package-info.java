/** The lookup of devices, homes and exemptions, which the center and the regions both serve. */
@NullMarked
package io.gridshed.server.registry;

import org.jspecify.annotations.NullMarked;
