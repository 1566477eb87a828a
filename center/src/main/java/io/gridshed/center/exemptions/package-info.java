/** Exemptions, opt-outs and medical lists. */
@NullMarked
package io.gridshed.center.exemptions;

import org.jspecify.annotations.NullMarked;
