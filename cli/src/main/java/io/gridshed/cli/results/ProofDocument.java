package io.gridshed.cli.results;

import com.google.common.collect.Multimap;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.settlement.results.DeviceProof;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import java.security.PublicKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code results proof --json}: a device's proofs, and the center's manifest that lists their regions.
 *
 * @param otherRegions the proofs of a moved device's other rows; null if it has only one
 */
record ProofDocument(
        SignedManifest eventManifest,
        DeviceProof device,
        @Nullable List<DeviceProof> otherRegions) {
    /** @param shedWhByRegion the shed of each row that the document proves */
    record Outcome(EventManifest manifest, Map<String, Long> shedWhByRegion) {}

    /** @param proofs not empty */
    static ProofDocument createDocument(SignedManifest eventManifest, List<DeviceProof> proofs) {
        return new ProofDocument(
                eventManifest, proofs.getFirst(), proofs.size() == 1 ? null : proofs.subList(1, proofs.size()));
    }

    /** Checks the signatures, the Merkle paths and the computations, and throws an {@link AuditFinding} for a defect. */
    Outcome auditProof(Object location, Multimap<String, PublicKey> publicKeys, String expectedHash) {
        PublishedManifest<EventManifest> event = ExportAudit.authenticateManifest(
                location + ", event_manifest", eventManifest, publicKeys, EventManifest.class);
        if (!event.hash().equals(expectedHash)) {
            throw new AuditFinding(
                    location + ", event_manifest",
                    "version %d has hash %s, not the expected one"
                            .formatted(event.manifest().version(), event.hash()));
        }

        Map<String, Long> shedWhByRegion = new TreeMap<>();
        shedWhByRegion.put(
                auditRow(location + ", device", device, event.manifest(), publicKeys),
                device.row().shedWh());
        String deviceId = device.row().participant().deviceId();
        List<DeviceProof> otherProofs = otherRegions == null ? List.of() : otherRegions;
        for (int index = 0; index < otherProofs.size(); index++) {
            String rowLocation = location + ", other_regions[" + index + "]";
            DeviceProof proof = otherProofs.get(index);
            if (proof == null || !proof.row().participant().deviceId().equals(deviceId)) {
                throw new AuditFinding(rowLocation, "the row is not one of device_id=" + deviceId);
            }
            String region = auditRow(rowLocation, proof, event.manifest(), publicKeys);
            if (shedWhByRegion.put(region, proof.row().shedWh()) != null) {
                throw new AuditFinding(rowLocation, "the row of region=" + region + " is listed twice");
            }
        }
        return new Outcome(event.manifest(), shedWhByRegion);
    }

    /** Returns the row's region. */
    private static String auditRow(
            String location, DeviceProof proof, EventManifest event, Multimap<String, PublicKey> publicKeys) {
        PublishedManifest<RegionalManifest> regional = ExportAudit.authenticateManifest(
                location + ".manifest", proof.manifest(), publicKeys, RegionalManifest.class);
        if (event.regions().stream().noneMatch(reference -> reference.hash().equals(regional.hash()))) {
            throw new AuditFinding(location + ".manifest", "event_manifest does not list this manifest");
        }
        Optional<String> defect = proof.findDefect(regional.manifest());
        if (defect.isPresent()) {
            throw new AuditFinding(location, defect.get());
        }
        return regional.manifest().formatQualifiedName();
    }
}
