package io.gridshed.center.imports;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Strings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.SavedMapping;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.MappingRecord;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Saves column mappings under names. */
public record MappingService(CenterReplica replica) {
    /** A null {@code mapping} removes the name. */
    public OperationResponse putMapping(Caller caller, String name, @Nullable ColumnMapping mapping) {
        Checks.checkName("name", name);
        if (mapping != null && (mapping.exactQuotes() || mapping.identifiers().containsKey("vendor_group"))) {
            replica.requireVersion7("Saving a mapping with exact_quotes or a rule for vendor_group");
        }
        String json = mapping == null ? "" : Mappers.JSON.valueToTree(mapping).toString();
        Checks.checkInput(json.length() <= 65_536, "A mapping may have at most 65536 characters of JSON");
        var runner = new RequestRunner(replica);
        Decision decision = runner.commitRequest(
                caller,
                mapping == null ? "remove_mapping" : "put_mapping",
                mapping == null ? name : new SavedMapping(name, mapping),
                request -> {
                    if (mapping == null) {
                        var _ = getMapping(name);
                    }
                    request.getPutMappingBuilder().setName(name).setJson(json);
                });
        return runner.awaitDelivery(decision, Duration.ZERO);
    }

    public Page<SavedMapping> listMappings(PageRequest page) {
        return Page.collectPage(
                readMappings().stream()
                        .filter(record -> record.getName().compareTo(Strings.nullToEmpty(page.cursor())) > 0),
                page.limit(),
                MappingRecord::getName,
                record -> new SavedMapping(record.getName(), parseMapping(record.getJson())));
    }

    ColumnMapping getMapping(String name) {
        return readMappings().stream()
                .filter(record -> record.getName().equals(name))
                .map(record -> parseMapping(record.getJson()))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "mapping_name='" + name + "' is not saved; 'mapping list' has the names"));
    }

    static ColumnMapping parseMapping(String text) {
        try {
            return requireNonNullElse(Mappers.YAML.readValue(text, ColumnMapping.class), ColumnMapping.EMPTY);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException("mapping: " + Mappers.describeError(e), e);
        }
    }

    private List<MappingRecord> readMappings() {
        return replica.readCurrentState(state -> state.getPolicies().listMappings());
    }
}
