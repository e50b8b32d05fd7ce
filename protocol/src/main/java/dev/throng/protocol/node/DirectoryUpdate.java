package dev.throng.protocol.node;

/** An advertisement, whole or as a delta. */
public sealed interface DirectoryUpdate permits Advertisement, AdvertisementDelta {}
