package dev.throng.loadtest.history;

/** The promises of docs/guarantees.md. The ordinal is the value on disk: append only. */
public enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    P8
}
