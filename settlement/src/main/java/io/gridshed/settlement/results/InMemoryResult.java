package io.gridshed.settlement.results;

import com.google.common.collect.Lists;
import io.gridshed.settlement.verification.ControlSums;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier;
import java.util.ArrayList;
import java.util.List;

/** Both passes of the verifier on one thread, for participants that fit in memory. */
public record InMemoryResult(List<ResultRow> rows, ResultSummary summary) {
    /** @param participants in ascending order of device index */
    public static InMemoryResult computeResult(
            VerificationParameters parameters, List<Participant> participants, ReadingLoader readings) {
        return computeResult(parameters, new Verifier(parameters), participants, readings);
    }

    static InMemoryResult computeResult(
            VerificationParameters parameters,
            Verifier verifier,
            List<Participant> participants,
            ReadingLoader readings) {
        List<List<Participant>> pages = Lists.partition(participants, Verifier.PAGE_SIZE);
        List<ControlSums> controlSums = pages.stream()
                .map(page -> verifier.sumControls(page, readings))
                .reduce(List.of(), ControlSums::mergeSums);
        var result = new InMemoryResult(new ArrayList<>(), new ResultSummary(parameters));
        for (List<Participant> page : pages) {
            Verifier.VerifiedPage verified = verifier.computeRows(page, readings, controlSums);
            result.rows.addAll(verified.rows());
            result.summary.addSummary(ResultSummary.summarizePage(verified));
        }
        return result;
    }
}
