/*
 * The restart rule of a five-replica shard, for one entry that the first leader acknowledges.
 *
 * A restarted replica is not counted: it neither votes nor counts toward commit until it has
 * caught up to a rejoin entry that committed without it. Without a quorum of counted replicas,
 * restarted ones vote from disk. A candidate then needs the vote of every responder, and either all
 * five respond, or three are witnesses: they have heard of no newer log during a grace period.
 * A wiped replica has a new identity and never votes from disk.
 *
 * The grace period is a timing assumption: within it, any two replicas whose networks have not
 * failed hear each other. The fault bound is that of P2: any number of restarts with intact
 * disks, and at most MAX_FAILURES replicas that are wiped, rolled back or partly cut off. Copies are not
 * credited back when they are rebuilt, so this covers one repair interval.
 *
 * Planted bugs: BUG_VOTE_AFTER_RESTART, BUG_RECOVERY_MAJORITY, BUG_NO_WITNESS,
 * BUG_REJOIN_WITHOUT_COMMIT, BUG_COMMIT_ON_TWO, BUG_LEAD_AFTER_LONG_PAUSE.
 */
#define REPLICA_COUNT 5
#define QUORUM 3
#ifndef MAX_FAILURES
#define MAX_FAILURES 2
#endif
#define ALL 31
#define HAS(set, index) (((set) >> (index)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#ifdef BUG_COMMIT_ON_TWO
#define COMMIT_QUORUM 2
#else
#define COMMIT_QUORUM QUORUM
#endif

/* Sets of replicas, as bit masks. Replica 0 leads term 1; some candidate runs for term 2. */
byte counted = ALL;
byte wiped;
byte failed;
byte hasEntry = 1;        /* on disk */
byte inTermTwo;           /* on disk: has voted in term 2, and rejects the first leader */
byte acknowledgements = 1;
byte votes;
bool firstLeaderRunning = true;
bool acknowledged;
bool elected;
bool newLeaderHasEntry;
byte candidate = REPLICA_COUNT;
bool candidateHasEntry;

#ifdef BUG_REJOIN_WITHOUT_COMMIT
#define REJOIN_COMMITTED true
#else
#define REJOIN_COMMITTED (SIZE(counted & hasEntry & ~inTermTwo) >= QUORUM)
#endif
#define WITNESSES ((HAS(hasEntry, leader) || (hasEntry & ~cutOff) == 0) -> voters : voters & cutOff)
#ifdef BUG_RECOVERY_MAJORITY
#define RECOVERY_WON true
#elif defined(BUG_NO_WITNESS)
#define RECOVERY_WON (voters == responders)
#else
#define RECOVERY_WON (voters == responders && (responders == ALL || SIZE(WITNESSES) >= QUORUM))
#endif
#define SAFE (!(acknowledged && elected && !newLeaderHasEntry))
#define BIT (1 << _pid)
#define MAY_FAIL (SIZE(failed | BIT) <= MAX_FAILURES)

inline restart() {
#ifndef BUG_VOTE_AFTER_RESTART
    counted = counted & ~BIT;
#endif
    firstLeaderRunning = firstLeaderRunning && _pid != 0;
    if
    :: candidate == _pid && !elected -> candidate = REPLICA_COUNT; votes = 0; candidateHasEntry = false
    :: else
    fi
}

active [REPLICA_COUNT] proctype Replica() {
    do
    /* Append the entry. An acknowledgement outlives a restart of its sender. */
    :: d_step { firstLeaderRunning && !HAS(inTermTwo, _pid) ->
        hasEntry = hasEntry | BIT;
        acknowledgements = acknowledgements | (BIT & counted);
        acknowledged = acknowledged || SIZE(acknowledgements) >= COMMIT_QUORUM;
        acknowledgements = (acknowledged -> 0 : acknowledgements);
        assert(SAFE) }
    :: d_step { restart() }
    :: d_step { MAY_FAIL -> failed = failed | BIT; hasEntry = hasEntry & ~BIT; restart() }
    :: d_step { MAY_FAIL -> failed = failed | BIT; inTermTwo = inTermTwo & ~BIT; restart() }
    :: d_step { MAY_FAIL ->
        failed = failed | BIT; wiped = wiped | BIT;
        hasEntry = hasEntry & ~BIT; inTermTwo = inTermTwo & ~BIT; restart() }
    /* Rejoin: a quorum of other counted replicas stores the first leader's rejoin entry, which follows the entry. */
    :: d_step { firstLeaderRunning && !HAS(counted | inTermTwo, _pid) && REJOIN_COMMITTED ->
        hasEntry = hasEntry | BIT; counted = counted | BIT; wiped = wiped & ~BIT }
    /* Ordinary election. Replicas 1 to 4 are symmetric, so replica 1 stands for all of them. */
    :: d_step { !elected && candidate == REPLICA_COUNT && HAS(counted, _pid) && _pid <= 1 ->
        candidate = _pid; candidateHasEntry = HAS(hasEntry, _pid);
        votes = BIT; inTermTwo = inTermTwo | BIT;
        firstLeaderRunning = firstLeaderRunning && _pid != 0 }
    :: d_step { !elected && candidate < REPLICA_COUNT && HAS(counted, _pid) && (candidateHasEntry || !HAS(hasEntry, _pid)) ->
        votes = votes | BIT; inTermTwo = inTermTwo | BIT;
        firstLeaderRunning = firstLeaderRunning && _pid != 0;
        elected = SIZE(votes) >= QUORUM;
        newLeaderHasEntry = elected && candidateHasEntry;
        votes = (elected -> 0 : votes);
        assert(SAFE) }
    od
}

/* Recovery election. A responder refuses a candidate whose log lacks its entry. */
active proctype Recovery() {
    byte cutOff, unheard, responders, voters, leader;
    do
    :: atomic { !elected && SIZE(counted) < QUORUM ->
        do
        :: break
        :: cutOff < 1 && SIZE(failed | cutOff | 1) <= MAX_FAILURES -> cutOff = cutOff | 1
        :: cutOff < 2 && SIZE(failed | cutOff | 2) <= MAX_FAILURES -> cutOff = cutOff | 2
        :: cutOff < 4 && SIZE(failed | cutOff | 4) <= MAX_FAILURES -> cutOff = cutOff | 4
        :: cutOff < 8 && SIZE(failed | cutOff | 8) <= MAX_FAILURES -> cutOff = cutOff | 8
        :: cutOff < 16 && SIZE(failed | cutOff | 16) <= MAX_FAILURES -> cutOff = cutOff | 16
        od;
        select(leader : 0 .. 1);
        /* A candidate that is cut off may miss any response; another misses only those of replicas that are. */
        do
        :: break
        :: unheard < 1 && (HAS(cutOff, 0) || HAS(cutOff, leader)) -> unheard = unheard | 1
        :: unheard < 2 && (HAS(cutOff, 1) || HAS(cutOff, leader)) -> unheard = unheard | 2
        :: unheard < 4 && (HAS(cutOff, 2) || HAS(cutOff, leader)) -> unheard = unheard | 4
        :: unheard < 8 && (HAS(cutOff, 3) || HAS(cutOff, leader)) -> unheard = unheard | 8
        :: unheard < 16 && (HAS(cutOff, 4) || HAS(cutOff, leader)) -> unheard = unheard | 16
        od;
        responders = ALL & ~unheard & ~wiped;
        voters = (HAS(hasEntry, leader) -> responders : responders & ~hasEntry);
        if
        :: HAS(responders, leader) && SIZE(voters) >= QUORUM && RECOVERY_WON ->
            elected = true;
            newLeaderHasEntry = HAS(hasEntry, leader);
            inTermTwo = inTermTwo | voters;
            failed = failed | cutOff;
#ifdef BUG_LEAD_AFTER_LONG_PAUSE
            firstLeaderRunning = firstLeaderRunning && !HAS(voters, 0);
#else
            /* A leader does not outlast a grace period without a quorum, even if it was paused. */
            firstLeaderRunning = false;
#endif
            assert(SAFE)
        :: else
        fi;
        cutOff = 0; unheard = 0; responders = 0; voters = 0; leader = 0 }
    od
}
