package dev.throng.protocol.node;

/** The identifiers of avatars, groups and items whose hash is {@code index} modulo {@code modulus}. A split doubles the modulus. */
public record HomeRange(int index, int modulus) {
    /** The range of a home shard whose parent has not yet given it one. */
    public static final HomeRange EMPTY = new HomeRange(0, 0);

    static int hashId(long id) {
        return (int) ((id * 0x9E3779B97F4A7C15L) >>> 33);
    }

    public boolean isEmpty() {
        return modulus == 0;
    }

    public boolean contains(long id) {
        return !isEmpty() && hashId(id) % modulus == index;
    }

    public HomeRange getRetainedHalf() {
        return new HomeRange(index, 2 * modulus);
    }

    /** Returns the half for a new shard. No other range of the cluster has its index. */
    public HomeRange getMovedHalf() {
        return new HomeRange(index + modulus, 2 * modulus);
    }
}
