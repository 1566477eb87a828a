package io.gridshed.gateway.socket;

import java.util.Arrays;

/** Numbers the local addresses that peers have dialed on a wildcard port, so that a session stores one byte. Thread-safe. */
final class LocalAddressTable {
    /** @param scopeId the interface of a link-local peer; otherwise 0 */
    record LocalAddress(long hostHigh, long hostLow, int scopeId) {}

    /** The element at {@link PeerAddress#DEFAULT_LOCAL_INDEX} is unused. */
    @SuppressWarnings("VolatileArrayField") // The array is replaced, never changed.
    private volatile LocalAddress[] addresses = {new LocalAddress(0, 0, 0)};

    /** Returns the index of the address, or {@link PeerAddress#DEFAULT_LOCAL_INDEX} if it is new and the table is full. */
    int internAddress(long hostHigh, long hostLow, int scopeId) {
        LocalAddress[] known = addresses;
        for (int index = 1; index < known.length; index++) {
            LocalAddress address = known[index];
            if (address.hostLow() == hostLow && address.hostHigh() == hostHigh && address.scopeId() == scopeId) {
                return index;
            }
        }
        return addAddress(new LocalAddress(hostHigh, hostLow, scopeId));
    }

    LocalAddress getAddress(int localIndex) {
        return addresses[localIndex];
    }

    private synchronized int addAddress(LocalAddress address) {
        int index = Arrays.asList(addresses).indexOf(address);
        if (index >= 0) {
            return index;
        }
        if (addresses.length > PeerAddress.MAX_LOCAL_INDEX) {
            return PeerAddress.DEFAULT_LOCAL_INDEX;
        }
        LocalAddress[] extended = Arrays.copyOf(addresses, addresses.length + 1);
        extended[extended.length - 1] = address;
        addresses = extended;
        return extended.length - 1;
    }
}
