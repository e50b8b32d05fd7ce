/*
 * Handoff, entity-addressed messages and the retirement of pooled regions.
 *
 * A shard is one reliable state machine, and each atomic step is one committed log entry.
 * channel.pml checks that the outboxes behave as the FIFO, exactly-once queues used here.
 *
 * Planted bugs: BUG_KEEP_AFTER_RELEASE, BUG_FORWARD_EQUAL_EPOCH,
 * BUG_STALE_LOCATION, BUG_NO_UNPARK, BUG_RETIRE_DROPS_OUTBOX.
 */
#ifndef REGION_COUNT
#define REGION_COUNT 2
#endif
#ifndef MAX_HANDOFFS
#define MAX_HANDOFFS 3
#endif
#ifndef MESSAGE_COUNT
#define MESSAGE_COUNT 1
#endif
#define HOME 0
#define SHARD_COUNT (REGION_COUNT + 1)
#define LINK_COUNT (SHARD_COUNT * SHARD_COUNT)
#define LINK(source, target) ((source) * SHARD_COUNT + (target))
/* Each epoch is followed at most once and costs at most two hops: to the home shard and back out. */
#define MAX_HOPS (2 * MAX_HANDOFFS + 3)

mtype = { TRANSFER, LOCATION, MESSAGE };

/* Fields: kind, epoch, value (a version or a message index), hop count. */
chan outbox[LINK_COUNT] = [MAX_HANDOFFS + MESSAGE_COUNT] of { mtype, byte, byte, byte };

bool owns[SHARD_COUNT];
byte entityEpoch[SHARD_COUNT];
byte entityVersion[SHARD_COUNT];
byte hintTarget[SHARD_COUNT];
byte hintEpoch[SHARD_COUNT];     /* 0: no hint */
bool retired[SHARD_COUNT];

byte homeRegion;                 /* the home shard's record of the owner */
byte homeEpoch;
bool parked[MESSAGE_COUNT];
byte parkedEpoch[MESSAGE_COUNT];
byte parkedHops[MESSAGE_COUNT];

/* History variables, which the protocol never reads. */
byte lastVersion;
byte applyCount[MESSAGE_COUNT];
byte handoffCount;
byte sentCount;

inline writeVersion(shard) {
    entityVersion[shard]++;
    assert(entityVersion[shard] == lastVersion + 1);     /* one owner per version */
    lastVersion++
}

/* followedEpoch is the greatest epoch whose location the message has been sent to. */
inline routeMessage(shard, index, followedEpoch, hopCount) {
    assert(hopCount <= MAX_HOPS);                        /* no loop */
    if
    :: owns[shard] ->
        applyCount[index]++;
        assert(applyCount[index] == 1);                  /* at most once */
        writeVersion(shard)
    :: !owns[shard] && shard != HOME ->
        if
        :: hintEpoch[shard] > followedEpoch ->
            outbox[LINK(shard, hintTarget[shard])]!MESSAGE, hintEpoch[shard], index, hopCount + 1
        :: else -> outbox[LINK(shard, HOME)]!MESSAGE, followedEpoch, index, hopCount + 1
        fi
    :: !owns[shard] && shard == HOME ->
        if
#ifdef BUG_FORWARD_EQUAL_EPOCH
        :: homeEpoch >= followedEpoch ->
#else
        :: homeEpoch > followedEpoch ->
#endif
            outbox[LINK(HOME, homeRegion)]!MESSAGE, homeEpoch, index, hopCount + 1
        :: else -> parked[index] = true; parkedEpoch[index] = followedEpoch; parkedHops[index] = hopCount
        fi
    fi
}

inline updateLocation(region, newEpoch) {
    if
#ifndef BUG_STALE_LOCATION
    :: newEpoch <= homeEpoch
#endif
    :: else ->
        homeRegion = region;
        homeEpoch = newEpoch;
#ifndef BUG_NO_UNPARK
        for (i : 0 .. MESSAGE_COUNT - 1) {
            if
            :: parked[i] && homeEpoch > parkedEpoch[i] ->
                parked[i] = false;
                routeMessage(HOME, i, parkedEpoch[i], parkedHops[i]);
                parkedEpoch[i] = 0; parkedHops[i] = 0
            :: else
            fi
        }
        i = 0
#endif
    fi
}

hidden mtype kind;
hidden byte epoch, value, hops, i;

/* One process per ordered pair of shards. */
proctype Link(byte source; byte target) {
end:
    do
    :: d_step { nempty(outbox[LINK(source, target)]) ->
        outbox[LINK(source, target)]?kind, epoch, value, hops;
        if
        :: kind == TRANSFER ->           /* a retired region accepts too: credit may precede retirement */
            owns[target] = true;
            entityEpoch[target] = epoch;
            entityVersion[target] = value;
            hintEpoch[target] = 0; hintTarget[target] = 0;
            writeVersion(target);
            if
            :: target == HOME -> updateLocation(HOME, epoch)
            :: else -> outbox[LINK(target, HOME)]!LOCATION, epoch, 0, 0
            fi
        :: kind == LOCATION -> updateLocation(source, epoch)
        :: kind == MESSAGE -> routeMessage(target, value, epoch, hops)
        fi }
    :: d_step { owns[source] && handoffCount < MAX_HANDOFFS ->       /* a login, handoff or logout */
        handoffCount++;
        writeVersion(source);
        outbox[LINK(source, target)]!TRANSFER, entityEpoch[source] + 1, entityVersion[source], 0;
        if
        :: source == HOME -> homeRegion = target; homeEpoch = entityEpoch[source] + 1
        :: else -> hintTarget[source] = target; hintEpoch[source] = entityEpoch[source] + 1
        fi;
#ifndef BUG_KEEP_AFTER_RELEASE
        owns[source] = false; entityEpoch[source] = 0; entityVersion[source] = 0
#endif
        }
    :: d_step { source != HOME && sentCount < MESSAGE_COUNT ->       /* the sender's guess is arbitrary */
        outbox[LINK(source, target)]!MESSAGE, 0, sentCount, 0;
        sentCount++ }
    od
}

proctype Region(byte shard) {
end:
    do
    :: d_step { hintEpoch[shard] != 0 -> hintEpoch[shard] = 0; hintTarget[shard] = 0 }
    :: d_step { !owns[shard] && !retired[shard] && handoffCount < MAX_HANDOFFS ->
        retired[shard] = true;
#ifdef BUG_RETIRE_DROPS_OUTBOX
        for (i : 0 .. SHARD_COUNT - 1) {
            do
            :: nempty(outbox[LINK(shard, i)]) -> outbox[LINK(shard, i)]?_, _, _, _
            :: empty(outbox[LINK(shard, i)]) -> break
            od
        }
        i = 0
#endif
        }
    :: d_step { retired[shard] && handoffCount < MAX_HANDOFFS -> retired[shard] = false }
    od
}

init {
    byte a, b;
    atomic {
        owns[HOME] = true; entityEpoch[HOME] = 1; homeEpoch = 1;
        for (a : 0 .. SHARD_COUNT - 1) {
            for (b : 0 .. SHARD_COUNT - 1) {
                if
                :: a != b -> run Link(a, b)
                :: else
                fi
            }
            if
            :: a != HOME -> run Region(a)
            :: else
            fi
        }
    }
    timeout;
    /* Nothing is in flight: the entity has one owner and each message was applied. */
    d_step {
        b = 0;
        for (a : 0 .. SHARD_COUNT - 1) { b = b + owns[a] }
        assert(b == 1);
        for (a : 0 .. MESSAGE_COUNT - 1) { assert(applyCount[a] == 1) }
    }
}
