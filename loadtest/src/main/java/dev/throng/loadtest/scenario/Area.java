package dev.throng.loadtest.scenario;

/** A distribution of points, in metres. */
public sealed interface Area {
    /** Uniform in a rectangle with centre ({@code x}, {@code y}). */
    record Rectangle(double x, double y, double width, double height) implements Area {}

    record Gaussian(double x, double y, double sigma) implements Area {}

    /** Gaussian around centres that are drawn from the seed, and whose sizes follow a Zipf distribution. */
    record Towns(int count, double sigma, double zipfExponent) implements Area {}
}
