package dev.throng.gateway.datagram;

import dev.throng.protocol.node.Prefetchable;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Tracks the address at which one client has proved that it receives, and the challenge to any other address. */
final class AddressValidator<A> implements Prefetchable {
    private final RandomGenerator random;
    private @Nullable A verifiedAddress;
    private @Nullable A challengedAddress;
    private long token;

    AddressValidator(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public long prefetchState() {
        return Objects.hashCode(verifiedAddress);
    }

    A getVerifiedAddress() {
        return Objects.requireNonNull(verifiedAddress);
    }

    @Nullable
    A findVerifiedAddress() {
        return verifiedAddress;
    }

    /** For an address that the caller validates by other means before it sends more than it has received. */
    void setVerifiedAddress(A address) {
        verifiedAddress = address;
    }

    boolean isVerified(A address) {
        return address.equals(verifiedAddress);
    }

    /** Returns the token to send to {@code address}. Repeated challenges share one, so any of their responses is valid. */
    long issueToken(A address) {
        if (!address.equals(challengedAddress)) {
            challengedAddress = address;
            token = random.nextLong();
        }
        return token;
    }

    /** Returns whether the response makes {@code address} the verified one. */
    boolean verifyResponse(A address, long responseToken) {
        if (!address.equals(challengedAddress) || responseToken != token) {
            return false;
        }
        verifiedAddress = address;
        challengedAddress = null;
        return true;
    }

    void clearAddresses() {
        verifiedAddress = null;
        challengedAddress = null;
    }
}
