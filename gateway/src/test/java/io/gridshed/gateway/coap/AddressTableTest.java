package io.gridshed.gateway.coap;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.gateway.shard.SessionRecord;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.session.SlotRecords;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class AddressTableTest {
    private static final PeerAddress IPV6 = createAddress("2001:db8::ff:1", 65_535, PeerAddress.MAX_LOCAL_INDEX);
    private static final PeerAddress IPV4 = createAddress("203.0.113.200", 129, 3);

    private final AddressTable table =
            new AddressTable(new SlotRecords(SessionRecord.ADDRESS.wordIndex() + 1), SessionRecord.ADDRESS);

    @Test
    void keepsAddressesOfBothFamiliesWithTheirLocalIndexWhileGrowing() {
        table.setAddress(0, IPV6);
        table.setAddress(0, IPV4);
        table.setAddress(1, IPV6);
        table.setAddress(100_000, IPV6);

        assertSlotHolds(0, IPV4);
        assertSlotHolds(1, IPV6);
        assertSlotHolds(100_000, IPV6);
    }

    private void assertSlotHolds(int slot, PeerAddress expected) {
        var address = new PeerAddress();
        table.readAddress(slot, address);
        assertThat(address).usingRecursiveComparison().isEqualTo(expected);
    }

    private static PeerAddress createAddress(String host, int port, int localIndex) {
        PeerAddress address = PeerAddress.fromSocketAddress(new InetSocketAddress(InetAddress.ofLiteral(host), port));
        address.setAddress(address.getHostHigh(), address.getHostLow(), port, localIndex);
        return address;
    }
}
