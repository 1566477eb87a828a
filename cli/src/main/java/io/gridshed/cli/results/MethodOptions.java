package io.gridshed.cli.results;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.client.results.ResultsClient;
import io.gridshed.files.format.Checks;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.SettlementMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names another method, another source or both. What is omitted stays as the event's settlement has it. */
final class MethodOptions {
    @Option(
            names = "--method",
            paramLabel = "NAME",
            description = "${COMPLETION-CANDIDATES}. Default: the settlement's.")
    private @Nullable BaselineMethod method;

    @Option(
            names = "--source",
            paramLabel = "SOURCE",
            description = "The meters: ${COMPLETION-CANDIDATES}. Default: the settlement's.")
    private @Nullable MeterSource source;

    SettlementMethod resolveMethod(ResultsClient client, String eventId) {
        Checks.checkInput(method != null || source != null, "--method or --source is required");
        return replaceParts(listSettledMethods(client, eventId).getFirst(), source, method);
    }

    static SettlementMethod replaceParts(
            SettlementMethod settled, @Nullable MeterSource source, @Nullable BaselineMethod method) {
        return new SettlementMethod(
                requireNonNullElse(source, settled.source()), requireNonNullElse(method, settled.method()));
    }

    /** Returns the method of each region in the newest version, or the default if there is no version. */
    static List<SettlementMethod> listSettledMethods(ResultsClient client, String eventId) {
        List<ResultVersion> versions = client.listVersions(eventId);
        return versions.isEmpty()
                ? List.of(new SettlementMethod(MeterSource.DEVICES, BaselineMethod.CONTROL_GROUP))
                : versions.getLast().listRegionalManifests().stream()
                        .map(regional -> regional.parameters().resolveSettlementMethod())
                        .toList();
    }
}
