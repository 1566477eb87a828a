package io.gridshed.cli.audit;

import com.google.common.base.Ascii;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.DownloadCommand;
import io.gridshed.cli.operator.ListCommand;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.AuditEntry;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code gridshed audit}. */
@Command(
        name = "audit",
        description = "Read and verify the log of operator actions.",
        subcommands = {AuditCommand.ListEntries.class, AuditCommand.Export.class, AuditCommand.Verify.class})
public final class AuditCommand {
    private static final String AUDIT_PATH = "/v1/audit";
    private static final int MAX_DETAIL_LENGTH = 100;
    private static final String SEARCH_DESCRIPTION =
            "Part of a principal, action, detail, event, exemption, home or device.";

    @Command(name = "list", description = "List every operator action, oldest first.")
    static final class ListEntries extends ListCommand<AuditEntry> {
        @Option(names = "--search", paramLabel = "TEXT", description = SEARCH_DESCRIPTION)
        private @Nullable String search;

        ListEntries() {
            super(
                    AUDIT_PATH,
                    AuditEntry.class,
                    "SEQUENCE",
                    "TIME",
                    "SITE",
                    "PRINCIPAL",
                    "ACTION",
                    "REFUSED",
                    "SUBJECT",
                    "DETAIL");
        }

        @Override
        protected ApiRequest addFilters(ApiRequest request) {
            return request.withQuery("search", search);
        }

        @Override
        protected void addRow(TextTable table, AuditEntry entry) {
            table.addRow(
                    entry.sequence(),
                    entry.time(),
                    entry.site(),
                    entry.principal(),
                    entry.action(),
                    !entry.refusal().isEmpty(),
                    Ascii.truncate(entry.subject().formatValues(), MAX_DETAIL_LENGTH, "..."),
                    Ascii.truncate(entry.detail(), MAX_DETAIL_LENGTH, "..."));
        }
    }

    @Command(name = "export", description = "Export operator actions as CSV, oldest first.")
    static final class Export extends DownloadCommand {
        @Option(names = "--search", paramLabel = "TEXT", description = SEARCH_DESCRIPTION)
        private @Nullable String search;

        @Override
        protected ApiRequest createRequest() {
            return ApiRequest.createRequest("GET", "/v1/audit-exports").withQuery("search", search);
        }
    }

    @Command(name = "verify", description = "Recompute the hash chain, and print the newest hash for a later check.")
    static final class Verify extends OperatorCommand {
        @Option(
                names = "--expected-hash",
                paramLabel = "HASH",
                description = "A hash recorded earlier. The check fails unless the chain contains it.")
        private @Nullable String expectedHash;

        private record Verification(int entryCount, String newestHash) {}

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            List<AuditEntry> entries = client.listAll(ApiRequest.createRequest("GET", AUDIT_PATH), AuditEntry.class);
            if (entries.stream().anyMatch(entry -> entry.hash().isEmpty())) {
                getErr().println("gridshed: the hashes cover exemption reasons, so verification requires one of roles="
                        + Permission.READ_EXEMPTION_REASONS.listRoles());
                return ExitStatus.FAILURE;
            }
            String hash = "";
            for (AuditEntry entry : entries) {
                if (!entry.isSuccessorOf(hash)) {
                    getErr().println("gridshed: the hash chain is broken at sequence=" + entry.sequence());
                    return ExitStatus.FAILURE;
                }
                hash = entry.hash();
            }
            if (expectedHash != null
                    && entries.stream().noneMatch(entry -> entry.hash().equalsIgnoreCase(expectedHash))) {
                getErr().println(
                                "gridshed: no entry has hash=" + expectedHash + "; the log was truncated or rewritten");
                return ExitStatus.FAILURE;
            }
            var result = new Verification(entries.size(), hash);
            printResult(
                    result,
                    out -> out.println(
                            "Verified " + result.entryCount() + " entries. Newest hash: " + result.newestHash()));
            return ExitStatus.SUCCESS;
        }
    }
}
