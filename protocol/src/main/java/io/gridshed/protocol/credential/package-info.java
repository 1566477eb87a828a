/** Per-device keys and what a device is provisioned with. */
@NullMarked
package io.gridshed.protocol.credential;

import org.jspecify.annotations.NullMarked;
