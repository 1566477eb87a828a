package io.gridshed.gateway.coap;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class AddressTableTest {
    @Test
    void keepsTheLocalIndexForPushes() {
        var table = new AddressTable();

        table.setAddress(0, new RoutedAddress(InetAddress.getLoopbackAddress(), 5683, 3));

        assertThat(RoutedAddress.getLocalIndex(table.getAddress(0))).isEqualTo(3);
    }

    @Test
    void keepsAddressesOfBothFamiliesWhileGrowing() {
        var table = new AddressTable();
        var ipv6 = new InetSocketAddress(InetAddress.ofLiteral("2001:db8::ff:1"), 65_535);
        var ipv4 = new InetSocketAddress(InetAddress.ofLiteral("203.0.113.200"), 129);

        table.setAddress(0, ipv6);
        table.setAddress(0, ipv4);
        table.setAddress(100_000, ipv6);

        assertThat(table.getAddress(0)).isEqualTo(ipv4);
        assertThat(table.getAddress(100_000)).isEqualTo(ipv6);
    }
}
