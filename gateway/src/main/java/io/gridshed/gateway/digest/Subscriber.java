package io.gridshed.gateway.digest;

import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.dispatch.observation.ObservationCodec;
import io.gridshed.gateway.proto.Digest;
import io.gridshed.proto.observation.ObservationRows;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What one peer has yet to be sent. It holds sets of devices instead of a queue of rows, so a slow peer misses nothing and
 * needs bounded memory. Not thread-safe.
 */
final class Subscriber {
    /** About 300 kB. */
    private static final int MAX_ROW_COUNT = 1 << 15;

    private final int nodeHash;
    private final DigestOutput output;
    private final DeviceObservations observations;
    private final RoaringBitmap heardDevices = new RoaringBitmap();
    private final Digest.Builder digest = Digest.newBuilder();

    private RoaringBitmap uncopiedDevices = new RoaringBitmap();

    /** The node list for which {@link #uncopiedDevices} was chosen. Null until the first digest. */
    private @Nullable NodeRanks copyRanks;

    private int sentSynchronizedMask;

    Subscriber(int nodeHash, DigestOutput output, DeviceObservations observations) {
        this.nodeHash = nodeHash;
        this.output = output;
        this.observations = observations;
    }

    void addHeardDevice(int deviceIndex) {
        heardDevices.add(deviceIndex);
    }

    /** Tells the peer which other node serves a device. A dropped notice costs only redundant pushes. */
    void addServingPeer(int deviceIndex, int peerHash) {
        if (digest.getPeerDeviceIndexesCount() < MAX_ROW_COUNT) {
            digest.addPeerDeviceIndexes(deviceIndex).addPeerNodeHashes(peerHash);
        }
    }

    /**
     * Sends at least one digest, unless the stream is full. Returns whether it filled up before the last row. New
     * {@code ranks} start another copy, since the peer may have become a replica of further devices.
     */
    boolean sendDigests(NodeRanks ranks, int synchronizedMask, boolean isDraining) {
        if (!output.isReady()) {
            return false;
        }
        if (!ranks.equals(copyRanks)) {
            copyRanks = ranks;
            sentSynchronizedMask = 0;
            int nodeIndex = ranks.findNodeIndex(nodeHash);
            uncopiedDevices = observations.findObservedDevices(deviceIndex -> !ranks.isKnownDevice(deviceIndex)
                    || NodeRanks.containsNode(ranks.getReplicaMask(deviceIndex), nodeIndex));
        }
        if (synchronizedMask != sentSynchronizedMask) {
            digest.addAllSynchronizedNodeHashes(ranks.listNodeHashes(synchronizedMask));
            sentSynchronizedMask = synchronizedMask;
        }
        boolean hasMoreRows;
        do {
            digest.setHeard(takeRows(heardDevices))
                    .setCopied(takeRows(uncopiedDevices))
                    .setIsCopyComplete(uncopiedDevices.isEmpty())
                    .setIsDraining(isDraining);
            output.sendDigest(digest.build());
            digest.clear();
            hasMoreRows = !heardDevices.isEmpty() || !uncopiedDevices.isEmpty();
        } while (hasMoreRows && output.isReady());
        return hasMoreRows;
    }

    private ObservationRows takeRows(RoaringBitmap devices) {
        if (devices.isEmpty()) {
            return ObservationRows.getDefaultInstance();
        }
        int[] deviceIndexes = devices.limit(MAX_ROW_COUNT).toArray();
        devices.remove(0L, deviceIndexes[deviceIndexes.length - 1] + 1L);
        return ObservationCodec.encodeRows(observations, deviceIndexes);
    }
}
