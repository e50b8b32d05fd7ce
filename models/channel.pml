/*
 * One channel between two replicated shards, over a network that loses, duplicates and reorders.
 *
 * The outbox and the receiver's high-water mark are replicated. The send cursor and a proposed,
 * uncommitted entry belong to a leader, and a failover discards them.
 *
 * Planted bugs: BUG_NO_DEDUPLICATION, BUG_ACKNOWLEDGE_BEFORE_COMMIT, BUG_SEND_BEFORE_COMMIT.
 */
#define MESSAGE_COUNT 4

/* Replicated state of the sender. Sequence numbers start at 1. */
byte payload[MESSAGE_COUNT + 1];
byte committedCount;
byte trimmedCount;
/* Replicated state of the receiver. */
byte highWaterMark;
/* Leader-only state; 0 means none. */
byte proposedPayload;
byte sendCursor;
byte proposedSequence, proposedDelivery;
/* The network: a packet stays deliverable until it is lost. */
byte packet[MESSAGE_COUNT + 1];
bool acknowledgement[MESSAGE_COUNT + 1];

active proctype Sender() {
    do
    :: proposedPayload == 0 && committedCount < MESSAGE_COUNT ->
        if
        :: proposedPayload = 1
        :: proposedPayload = 2
        fi
    :: d_step { proposedPayload != 0 ->
        committedCount++; payload[committedCount] = proposedPayload; proposedPayload = 0 }
    :: d_step { sendCursor < committedCount -> sendCursor++; packet[sendCursor] = payload[sendCursor] }
#ifdef BUG_SEND_BEFORE_COMMIT
    :: d_step { proposedPayload != 0 -> packet[committedCount + 1] = proposedPayload }
#endif
    :: sendCursor = trimmedCount                                       /* resend timeout */
    :: d_step { sendCursor = trimmedCount; proposedPayload = 0 }       /* failover */
    od
}

active proctype Receiver() {
    do
    :: d_step { proposedSequence != 0 ->
        if
#ifdef BUG_NO_DEDUPLICATION
        :: proposedSequence <= highWaterMark + 1 ->
#else
        :: proposedSequence == highWaterMark + 1 ->
#endif
            highWaterMark++;
            /* FIFO, exactly once: the nth delivery is the nth committed message. */
            assert(highWaterMark <= committedCount && proposedDelivery == payload[highWaterMark])
        :: else
        fi;
        proposedSequence = 0; proposedDelivery = 0 }
    :: acknowledgement[highWaterMark] = true
#ifdef BUG_ACKNOWLEDGE_BEFORE_COMMIT
    :: d_step { proposedSequence == highWaterMark + 1 -> acknowledgement[proposedSequence] = true }
#endif
    :: d_step { proposedSequence = 0; proposedDelivery = 0 }           /* failover */
    od
}

active [MESSAGE_COUNT] proctype Network() {
    byte sequence = _pid - 1;
    do
    :: d_step { packet[sequence] != 0 && proposedSequence == 0 ->
        proposedSequence = sequence; proposedDelivery = packet[sequence] }
    :: d_step { acknowledgement[sequence] && sequence > trimmedCount ->
        trimmedCount = sequence;
        assert(trimmedCount <= highWaterMark) }      /* no loss: the outbox holds every undelivered message */
    :: packet[sequence] = 0
    :: acknowledgement[sequence] = false
    od
}
