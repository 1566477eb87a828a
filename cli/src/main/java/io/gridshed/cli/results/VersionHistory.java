package io.gridshed.cli.results;

import static io.gridshed.files.format.Checks.checkInput;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.settlement.results.EventManifest.RegionReference;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.results.RowChange;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The center's versions of one event's result; there is at least one. */
record VersionHistory(ResultsClient client, String eventId, List<ResultVersion> versions) {
    record RegionalChange(String region, RowChange change) {}

    static VersionHistory fetchHistory(ResultsClient client, String eventId) {
        List<ResultVersion> versions = client.listVersions(eventId);
        if (versions.isEmpty()) {
            throw ProblemType.REFUSED.createException(
                    "event_id=%s has no result yet. Once it has ended, run 'gridshed results request %s'."
                            .formatted(eventId, eventId));
        }
        return new VersionHistory(client, eventId, versions);
    }

    /** @param number null for the newest version */
    ResultVersion getVersion(@Nullable Integer number) {
        if (number == null) {
            return versions.getLast();
        }
        int index = listNumbers().indexOf(number);
        checkInput(
                index >= 0,
                "event_id=%s has no version %d; its versions are %s".formatted(eventId, number, listNumbers()));
        return versions.get(index);
    }

    Optional<ResultVersion> findVersion(int number) {
        return versions.stream()
                .filter(version -> version.event().manifest().version() == number)
                .findFirst();
    }

    /** Returns a region's versions up to {@code listed}, and fails with status 409 if the region has lost it. */
    List<PublishedManifest<RegionalManifest>> fetchRegionalChain(PublishedManifest<RegionalManifest> listed) {
        List<PublishedManifest<RegionalManifest>> chain = client.listRegionalVersions(listed.manifest());
        int index = Iterables.indexOf(chain, stored -> stored.hash().equals(listed.hash()));
        if (index < 0) {
            throw ProblemType.REFUSED.createException(
                    ("%s has lost the rows of event_id=%s version=%d, because it was rebuilt or restored from an"
                                    + " earlier backup. 'gridshed results show %s' still has the signed totals. The rows are only in exports and backups that were taken after that version.")
                            .formatted(
                                    listed.manifest().describeSite(),
                                    eventId,
                                    listed.manifest().version(),
                                    eventId));
        }
        return chain.subList(0, index + 1);
    }

    /** Returns the number of the version before {@code number}, or 0 if there is none. */
    int getPreviousNumber(int number) {
        return listNumbers().stream().filter(other -> other < number).reduce(0, Math::max);
    }

    private List<Integer> listNumbers() {
        return Lists.transform(versions, version -> version.event().manifest().version());
    }

    /** Streams the devices that differ between two versions. An {@code earlierNumber} of 0 stands for no version. */
    Stream<RegionalChange> streamChanges(int earlierNumber, ResultVersion later) {
        List<RegionReference> earlierRegions = earlierNumber == 0
                ? List.of()
                : getVersion(earlierNumber).event().manifest().regions();
        return later.regions().stream().flatMap(regional -> {
            RegionalManifest manifest = regional.manifest();
            int baseVersion = earlierRegions.stream()
                    .filter(reference -> reference.resolveCell().equals(manifest.resolveCell()))
                    .mapToInt(RegionReference::version)
                    .findFirst()
                    .orElse(0);
            return baseVersion == manifest.version()
                    ? Stream.empty()
                    : client.streamChanges(manifest, baseVersion)
                            .map(change -> new RegionalChange(manifest.region(), change));
        });
    }
}
