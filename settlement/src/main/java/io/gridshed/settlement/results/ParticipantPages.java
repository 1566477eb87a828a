package io.gridshed.settlement.results;

import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import java.util.List;

/** The two arms of an event, one page at a time. Thread-safe. */
public interface ParticipantPages {
    int countPages();

    /** @param previousRows the same page of the newest version from the same source */
    List<Participant> listParticipants(int pageIndex, List<ResultRow> previousRows);
}
