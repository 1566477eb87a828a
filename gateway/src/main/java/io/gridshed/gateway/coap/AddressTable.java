package io.gridshed.gateway.coap;

import io.gridshed.gateway.shard.ShardLayout;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.session.SlotRecords;
import java.util.Arrays;

/** The last address of each slot's device: 8 bytes for IPv4, and 16 more up to the highest slot that has used IPv6. */
final class AddressTable {
    private static final int PORT_SHIFT = 32;
    private static final int LOCAL_INDEX_SHIFT = 48;
    private static final long IPV6_FLAG = 1L << 56;

    /** Per slot, from the lowest bit: the IPv4 host, the port, the local index and {@link #IPV6_FLAG}. */
    private final SlotRecords.Field entryField;

    private final SlotRecords records;
    private long[] ipv6Hosts = new long[0];

    AddressTable(SlotRecords records, SlotRecords.Field entryField) {
        this.records = records;
        this.entryField = entryField;
    }

    void setAddress(int slot, PeerAddress address) {
        records.setField(
                slot,
                entryField,
                (long) address.getLocalIndex() << LOCAL_INDEX_SHIFT
                        | (long) address.getPort() << PORT_SHIFT
                        | (address.isIpv4() ? Integer.toUnsignedLong((int) address.getHostLow()) : IPV6_FLAG));
        if (!address.isIpv4()) {
            if (2 * slot >= ipv6Hosts.length) {
                ipv6Hosts = Arrays.copyOf(ipv6Hosts, 2 * ShardLayout.computeCapacity(slot));
            }
            ipv6Hosts[2 * slot] = address.getHostHigh();
            ipv6Hosts[2 * slot + 1] = address.getHostLow();
        }
    }

    boolean hasAddress(int slot) {
        return records.getLong(slot, entryField) != 0;
    }

    /** The slot must have an address. */
    void readAddress(int slot, PeerAddress target) {
        long entry = records.getLong(slot, entryField);
        int port = (char) (entry >>> PORT_SHIFT);
        int localIndex = (int) (entry >>> LOCAL_INDEX_SHIFT) & PeerAddress.MAX_LOCAL_INDEX;
        if ((entry & IPV6_FLAG) == 0) {
            target.setAddress(0, PeerAddress.mapIpv4Host((int) entry), port, localIndex);
        } else {
            target.setAddress(ipv6Hosts[2 * slot], ipv6Hosts[2 * slot + 1], port, localIndex);
        }
    }
}
