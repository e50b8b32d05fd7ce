package dev.throng.protocol.client;

/** Avatar counts in the square cells around a client, row by row from ({@code minX}, {@code minY}). */
public record CrowdSummary(int minX, int minY, int cellSize, int columnCount, int[] counts) {}
