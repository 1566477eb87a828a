package io.gridshed.cli.results;

import io.gridshed.core.results.DeviceProof;
import io.gridshed.core.results.EventManifest;
import io.gridshed.core.results.PublishedManifest;
import io.gridshed.core.results.RegionalManifest;
import io.gridshed.core.results.SignedManifest;
import java.security.PublicKey;
import java.util.List;
import java.util.Optional;

/** The output of {@code results proof --json}: a device's proof, and the center's manifest that lists its region. */
record ProofDocument(SignedManifest eventManifest, DeviceProof device) {
    /** Checks the signatures, the Merkle path and the computation, and throws an {@link AuditFinding} for a defect. */
    EventManifest auditProof(Object location, List<PublicKey> publicKeys, String expectedHash) {
        PublishedManifest<EventManifest> event = ExportAudit.authenticateManifest(
                location + ", event_manifest", eventManifest, publicKeys, EventManifest.class);
        if (!event.hash().equals(expectedHash)) {
            throw new AuditFinding(
                    location + ", event_manifest",
                    "version %d has hash %s, not the expected one"
                            .formatted(event.manifest().version(), event.hash()));
        }
        PublishedManifest<RegionalManifest> regional = ExportAudit.authenticateManifest(
                location + ", device.manifest", device.manifest(), publicKeys, RegionalManifest.class);
        if (event.manifest().regions().stream()
                .noneMatch(reference -> reference.hash().equals(regional.hash()))) {
            throw new AuditFinding(location + ", device.manifest", "event_manifest does not list this manifest");
        }
        Optional<String> defect = device.findDefect(regional.manifest());
        if (defect.isPresent()) {
            throw new AuditFinding(location + ", device", defect.get());
        }
        return event.manifest();
    }
}
