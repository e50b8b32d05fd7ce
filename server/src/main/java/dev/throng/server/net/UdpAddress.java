package dev.throng.server.net;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/** An IPv6 socket address in one object, where the JDK's takes four. An IPv4 address is mapped (RFC 4291, section 2.5.5.2). */
public record UdpAddress(long highBits, long lowBits, int scopeId, int port) {
    static long mapIpv4(int address) {
        return 0xffffL << Integer.SIZE | Integer.toUnsignedLong(address);
    }

    static UdpAddress of(InetSocketAddress address) {
        ByteBuffer bytes = ByteBuffer.wrap(address.getAddress().getAddress());
        return address.getAddress() instanceof Inet6Address ipv6
                ? new UdpAddress(bytes.getLong(), bytes.getLong(), ipv6.getScopeId(), address.getPort())
                : new UdpAddress(0, mapIpv4(bytes.getInt()), 0, address.getPort());
    }

    InetSocketAddress toSocketAddress() {
        byte[] bytes = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(highBits)
                .putLong(lowBits)
                .array();
        try {
            return new InetSocketAddress(
                    scopeId == 0 ? InetAddress.getByAddress(bytes) : Inet6Address.getByAddress(null, bytes, scopeId),
                    port);
        } catch (UnknownHostException e) {
            throw new IllegalStateException(
                    "addressBytes=%d is not the length of an address".formatted(bytes.length), e);
        }
    }
}
