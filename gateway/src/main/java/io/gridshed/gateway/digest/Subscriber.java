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

    private final int nodeIndex;
    private final DigestOutput output;
    private final NodeRanks ranks;
    private final DeviceObservations observations;
    private final RoaringBitmap heardDevices = new RoaringBitmap();
    private final Digest.Builder digest = Digest.newBuilder();

    /** Null until the first digest. */
    private @Nullable RoaringBitmap uncopiedDevices;

    private int sentSynchronizedMask;

    Subscriber(int nodeIndex, DigestOutput output, NodeRanks ranks, DeviceObservations observations) {
        this.nodeIndex = nodeIndex;
        this.output = output;
        this.ranks = ranks;
        this.observations = observations;
    }

    void addHeardDevice(int deviceIndex) {
        heardDevices.add(deviceIndex);
    }

    /** Tells the peer which other node serves a device. A dropped notice costs only redundant pushes. */
    void addServingPeer(int deviceIndex, int peerIndex) {
        if (digest.getPeerDeviceIndexesCount() < MAX_ROW_COUNT) {
            digest.addPeerDeviceIndexes(deviceIndex).addPeerNodeHashes(ranks.getNodeHash(peerIndex));
        }
    }

    /** Sends at least one digest, unless the stream is full. Returns whether it filled up before the last row. */
    boolean sendDigests(int synchronizedMask) {
        if (!output.isReady()) {
            return false;
        }
        if (uncopiedDevices == null) {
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
                    .setIsCopyComplete(uncopiedDevices.isEmpty());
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
