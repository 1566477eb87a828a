package io.gridshed.migration;

import java.util.List;

/**
 * One change between the state of format version 4 and the present snapshot. Every replica runs it, so it must be a
 * deterministic function of its arguments. Errors name it by its class.
 *
 * @param <S> the state machine of version 4
 * @param <P> the message of which the present snapshot consists
 */
interface MigrationStep<S, P> {
    /**
     * @param released must not be changed
     * @param parts the new snapshot, header first and without its last part, as the earlier steps have left it. It starts
     *     as a copy of the old one, without the fields and parts whose numbers the present messages do not have.
     */
    void convertState(S released, List<P> parts);
}
