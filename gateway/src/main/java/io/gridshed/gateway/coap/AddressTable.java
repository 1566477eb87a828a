package io.gridshed.gateway.coap;

import io.gridshed.gateway.shard.ShardLayout;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;

/** The last socket address of each slot's device, IPv4 or IPv6, and its {@link RoutedAddress local index}, in 19 bytes. */
final class AddressTable {
    private static final int IPV4_LENGTH = 4;
    private static final int IPV6_LENGTH = 16;
    private static final int ENTRY_LENGTH = IPV6_LENGTH + Short.BYTES + Byte.BYTES;
    private static final byte[] IPV4_MAPPED_PREFIX = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1};

    private byte[] entries = new byte[0];

    void setAddress(int slot, InetSocketAddress address) {
        int offset = slot * ENTRY_LENGTH;
        if (offset >= entries.length) {
            entries = Arrays.copyOf(entries, ShardLayout.computeCapacity(slot) * ENTRY_LENGTH);
        }
        byte[] host = address.getAddress().getAddress();
        if (host.length == IPV4_LENGTH) {
            System.arraycopy(IPV4_MAPPED_PREFIX, 0, entries, offset, IPV4_MAPPED_PREFIX.length);
        }
        System.arraycopy(host, 0, entries, offset + IPV6_LENGTH - host.length, host.length);
        entries[offset + IPV6_LENGTH] = (byte) (address.getPort() >>> Byte.SIZE);
        entries[offset + IPV6_LENGTH + 1] = (byte) address.getPort();
        entries[offset + ENTRY_LENGTH - 1] = (byte) RoutedAddress.getLocalIndex(address);
    }

    /** The slot must have an address. */
    InetSocketAddress getAddress(int slot) {
        int offset = slot * ENTRY_LENGTH;
        int port = (entries[offset + IPV6_LENGTH] & 0xFF) << Byte.SIZE | (entries[offset + IPV6_LENGTH + 1] & 0xFF);
        try {
            // InetAddress turns an IPv4-mapped address into an Inet4Address.
            return new RoutedAddress(
                    InetAddress.getByAddress(Arrays.copyOfRange(entries, offset, offset + IPV6_LENGTH)),
                    port,
                    entries[offset + ENTRY_LENGTH - 1]);
        } catch (UnknownHostException e) {
            throw new IllegalStateException("An address of 16 bytes is invalid at slot=" + slot, e);
        }
    }
}
