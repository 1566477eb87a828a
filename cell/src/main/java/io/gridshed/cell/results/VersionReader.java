package io.gridshed.cell.results;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.gridshed.client.results.ResultResponses;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EarlierRecord;
import io.gridshed.proto.payments.MeasuredRowList;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.server.results.proto.CompressedJson;
import io.gridshed.server.results.proto.MeasuredRowsRequest;
import io.gridshed.server.results.proto.PageView;
import io.gridshed.server.results.proto.ProofRequest;
import io.gridshed.server.results.proto.ReadPageRequest;
import io.gridshed.settlement.payments.RowAttributor;
import io.gridshed.settlement.premises.PremisesSource;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.results.DeviceProof;
import io.gridshed.settlement.results.MerkleTree;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RowChange;
import io.gridshed.settlement.results.RowChange.VersionPage;
import io.gridshed.settlement.results.RowCodec;
import io.gridshed.settlement.verification.ControlSums;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.Verifier;
import io.gridshed.settlement.verification.Verifier.Explanation;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads pages, differences and proofs of published versions. Callers complete a read barrier first. */
record VersionReader(ResultStore store, ReadingSource source, PremisesSource premises, DeviceRegistry registry) {
    CompressedJson readPage(ReadPageRequest request) {
        PublishedVersion version = getVersion(request.getEventId(), request.getVersion(), request.getExpectedHash());
        int pageIndex = request.getPageIndex();
        PublishedVersion base = findBaseVersion(request);
        int pageCount = Math.max(
                version.getManifest().pageCount(),
                base == null ? 0 : base.getManifest().pageCount());
        if (pageIndex < 0 || pageIndex >= pageCount) {
            throw reportNotFound("page=%d does not exist; page_count=%d".formatted(pageIndex, pageCount));
        }
        return request.getView() == PageView.PAGE_VIEW_CONTENT
                ? CompressedJson.newBuilder()
                        .setContent(version.readContent(pageIndex))
                        .setIsStoredPage(true)
                        .build()
                : CompressedJson.newBuilder()
                        .setContent(ResultEncoding.compressJson(createView(request, version, base)))
                        .build();
    }

    /** Returns the {@link ResultResponses} record of the requested view. */
    private Record createView(ReadPageRequest request, PublishedVersion version, @Nullable PublishedVersion base) {
        int pageIndex = request.getPageIndex();
        List<ResultRow> rows = version.readRows(pageIndex);
        return switch (request.getView()) {
            case PAGE_VIEW_ROWS, PAGE_VIEW_CONTENT, UNRECOGNIZED -> new ResultResponses.Rows(rows);
            case PAGE_VIEW_TREATED_ROWS ->
                new ResultResponses.Rows(
                        rows.stream().filter(row -> row.participant().treated()).toList());
            case PAGE_VIEW_EVIDENCE ->
                new ResultResponses.Evidence(
                        rows,
                        Lists.transform(explainRows(version, rows, version.readControlSums()), Explanation::readings));
            case PAGE_VIEW_CHANGES -> {
                VersionPage earlier =
                        base == null ? null : new VersionPage(base.getManifest(), base.readRows(pageIndex));
                yield new ResultResponses.Changes(
                        RowChange.listChanges(earlier, new VersionPage(version.getManifest(), rows)));
            }
        };
    }

    MeasuredRowList attributeRows(MeasuredRowsRequest request) {
        ReadPageRequest first = request.getFirstPage();
        PublishedVersion version = getVersion(first.getEventId(), first.getVersion(), first.getExpectedHash());
        MeasuredRowList.Builder rows = MeasuredRowList.newBuilder();
        var attributor = new RowAttributor(rows::addRows);
        for (int pageIndex = first.getPageIndex(); pageIndex < request.getEndPageIndex(); pageIndex++) {
            for (ResultRow row : version.readRows(pageIndex)) {
                attributor.addRow(
                        row,
                        requireNonNull(row.participant().program()),
                        version.getManifest().parameters(),
                        request.getHasCurrentDeviceRows());
            }
        }
        return rows.build();
    }

    /** Returns the version that a request for changes compares with. Its rows can lie beyond the later version's last page. */
    private @Nullable PublishedVersion findBaseVersion(ReadPageRequest request) {
        if (request.getView() != PageView.PAGE_VIEW_CHANGES) {
            return null;
        }
        int number = request.getBaseVersion() < 0 ? findPrecedingNumber(request) : request.getBaseVersion();
        return number > 0 ? getVersion(request.getEventId(), number) : null;
    }

    DeviceProof createProof(ProofRequest request) {
        PublishedVersion version = getVersion(request.getEventId(), request.getVersion(), request.getExpectedHash());
        int deviceIndex = findRowIndex(version, registry.findDeviceIndex(request.getDeviceId()));
        int pageIndex = deviceIndex / Verifier.PAGE_SIZE;
        List<ResultRow> rows = deviceIndex == DeviceIdTable.NOT_FOUND ? List.of() : version.readRows(pageIndex);
        int rowIndex = Iterables.indexOf(rows, row -> row.participant().deviceIndex() == deviceIndex);
        if (rowIndex < 0) {
            throw reportNotFound("device_id=%s has no row in region=%s"
                    .formatted(request.getDeviceId(), version.getManifest().region()));
        }
        ResultRow row = rows.get(rowIndex);
        List<ControlSums> controlSums = DeviceProof.selectControlSums(version.readControlSums(), row.participant());
        Explanation explanation =
                explainRows(version, List.of(row), controlSums).get(0);
        List<MerkleTree.PathStep> path =
                MerkleTree.computePath(rows.stream().map(RowCodec::hashRow).toList(), rowIndex);
        path.addAll(MerkleTree.computePath(version.getPageRoots(), pageIndex));
        return new DeviceProof(
                version.published().signed(),
                row,
                explanation.readings(),
                explanation.baselineWh(),
                explanation.rampInBaselineWh(),
                controlSums,
                path);
    }

    /** Returns the {@code device_index} of the row that has the device. A home's row is at or before each of its participants. */
    private int findRowIndex(PublishedVersion version, int deviceIndex) {
        RegionalManifest manifest = version.getManifest();
        if (deviceIndex == DeviceIdTable.NOT_FOUND || manifest.parameters().resolveSource() == MeterSource.DEVICES) {
            return deviceIndex;
        }
        String homeId = Optional.ofNullable(registry.readSavedRecords(manifest.eventId(), deviceIndex, deviceIndex + 1)
                        .get(deviceIndex))
                .or(() -> registry.streamEarlierRecords(deviceIndex, deviceIndex + 1)
                        .filter(earlier -> earlier.getEndMillis()
                                >= manifest.parameters().windowStart().toEpochMilli())
                        .findFirst()
                        .map(EarlierRecord::getDevice))
                .map(DeviceRecord::getHomeId)
                .orElse(registry.getHomeId(deviceIndex));
        for (int pageIndex = deviceIndex / Verifier.PAGE_SIZE; pageIndex >= 0 && !homeId.isEmpty(); pageIndex--) {
            for (ResultRow row : version.readRows(pageIndex)) {
                if (row.participant().homeId().equals(homeId)) {
                    return row.participant().deviceIndex();
                }
            }
        }
        return deviceIndex;
    }

    /**
     * Recomputes published rows at their cut, and fails rather than return evidence that does not match them. The list computes
     * each element when it is read, so read it once, in order.
     */
    private List<Explanation> explainRows(PublishedVersion version, List<ResultRow> rows, List<ControlSums> sums) {
        RegionalManifest manifest = version.getManifest();
        List<Participant> devices = rows.stream().map(ResultRow::participant).toList();
        var readings = new StoredReadings(source, premises, manifest.cut().readingsIndex(), manifest.parameters());
        Function<Participant, Explanation> explainer = new Verifier(manifest.parameters())
                .createExplainer(devices, new PageLoader(readings, devices, new Semaphore(0)), sums);
        return Lists.transform(rows, row -> {
            Explanation explanation = explainer.apply(row.participant());
            checkState(
                    explanation.row().equals(row),
                    "The stored readings do not reproduce device_id=%s in version=%s of event_id=%s",
                    row.participant().deviceId(),
                    manifest.version(),
                    manifest.eventId());
            return explanation;
        });
    }

    private PublishedVersion getVersion(String eventId, int version, String expectedHash) {
        if (!expectedHash.isEmpty()
                && store.findVersion(eventId, version)
                        .filter(stored -> expectedHash.equals(stored.published().hash()))
                        .isEmpty()) {
            throw reportNotFound(
                    "The region has lost the rows of event_id=%s version=%d hash=%s: its cell was rebuilt or restored"
                            .formatted(eventId, version, expectedHash));
        }
        return getVersion(eventId, version);
    }

    private PublishedVersion getVersion(String eventId, int version) {
        return store.findVersion(eventId, version)
                .orElseThrow(() -> reportNotFound("event_id=%s has no version=%d in this region; its versions are %s"
                        .formatted(eventId, version, listNumbers(eventId))));
    }

    private int findPrecedingNumber(ReadPageRequest request) {
        return listNumbers(request.getEventId()).stream()
                .filter(number -> number < request.getVersion())
                .reduce(0, Math::max);
    }

    private List<Integer> listNumbers(String eventId) {
        return Lists.transform(
                store.getVersions(eventId), version -> version.getManifest().version());
    }

    private static StatusRuntimeException reportNotFound(String description) {
        return Status.NOT_FOUND.withDescription(description).asRuntimeException();
    }
}
