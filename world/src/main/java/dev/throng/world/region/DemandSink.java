package dev.throng.world.region;

/** Receives demand: {@code weight} is in units of one ordinary avatar. */
public interface DemandSink {
    void add(int x, int y, float weight);
}
