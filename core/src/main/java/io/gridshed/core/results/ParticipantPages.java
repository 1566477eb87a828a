package io.gridshed.core.results;

import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ResultRow;
import java.util.List;

/** The two arms of an event, one page at a time. Thread-safe. */
public interface ParticipantPages {
    int countPages();

    /** @param previousRows the same page of the newest version from the same source */
    List<Participant> listParticipants(int pageIndex, List<ResultRow> previousRows);
}
