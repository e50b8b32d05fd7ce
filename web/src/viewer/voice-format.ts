/** A voice frame of the viewer is one mono Opus packet. */
export const VOICE_FORMAT = { codec: "opus", sampleRate: 48_000, numberOfChannels: 1 } as const;

/** 25 frames a second are within the gateway's limit of 60, and wait less than a tick to be filled. */
export const FRAME_DURATION_US = 40_000;
export const FRAME_SAMPLE_COUNT = (VOICE_FORMAT.sampleRate * FRAME_DURATION_US) / 1e6;
