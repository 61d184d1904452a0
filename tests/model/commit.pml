/* Commit, generations and repair, for one extent and a worker on each machine.
 *
 * Any worker may start a view change at any moment, and any may stand still for any time, which
 * covers pauses, cuts and false suspicions. Workers also crash, and come back with or without their
 * disk. The trees are left out: a round's result is visible from when its last report was sent, and
 * stays so however stale it gets.
 *
 * Each name that is tested with #ifdef, and not defined here, plants a bug that the search must find.
 *
 * In src/: reconcile is DurableState::reconcile, the block report is Layout::amend, repair is
 * Repairer, the prepare is SyncSteps::prepare, and the ledger's steps are in
 * ledger/record/transitions.cc. */

#define WORKERS 3
#define GENERATIONS 3
#ifndef CRASHES
#define CRASHES 1
#endif
#define EPOCHS 2

#define BIT(n) (1 << (n))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define LOWEST(set) ((set) & -(set))
#define EVERYONE (BIT(WORKERS) - 1)

/* A stamp names an attempt, and the commit that it would make. The store begins at FIRST. */
#define STAMP(generation, epoch) (((generation) - 1) * EPOCHS + (epoch) + 1)
#define FIRST 0
#define NONE 15
/* The extent's contents are the set of attempts whose writes are merged in. 0 is "not held". */
#define ZEROS BIT(14)

typedef Disk {
  byte commit = FIRST; /* Only durable state is here. */
  short contents;
  byte prepared = NONE;
  short prepared_contents
};
mtype = { registering, running, voted, left };
typedef Worker {
  mtype state = running;
  byte generation = 1;
  byte epoch;
  byte commit = FIRST; /* Ahead of the disk's until the commit record is written. */
  short contents;
  short restored; /* Copied from the other replica, but not sealed. */
  short staged;
  byte replicas = 3 /* The owner and the backup in this generation. */
};
Disk disk[WORKERS];
Worker worker[WORKERS];

byte generation = 1, epoch = 0, last_commit = FIRST, members = EVERYONE; /* The ledger. */
bool view_is_final = true; /* False during a view change. */
byte registered, sources; /* Who has registered, and whose block report has a copy. */

short writes_sent;        /* Stamps whose write is under way. It may arrive at any later time. */
short votes[WORKERS];     /* Stamps for which a worker has reported that it is prepared. */
short acknowledged[WORKERS];
byte swap;                /* The stamp of a swap that is under way. */

/* Known to the checker alone. */
short truth = BIT(FIRST), reported_aborted;
byte crashes, wipes_since_commit, wipes_since_vote;

#define me worker[id]
#define my_disk disk[id]
#define ATTEMPT STAMP(me.generation, me.epoch)
#define IS_REPLICA (me.replicas & BIT(id))
#define IS_ROOT (LOWEST(members) == BIT(id))
#define ALL(set, who, n) \
  (!((who) & 1) || set[0] & BIT(n)) && (!((who) & 2) || set[1] & BIT(n)) && \
  (!((who) & 4) || set[2] & BIT(n))
/* What a disk will hold after the commit. A copy left over from an abandoned repair gets no writes,
 * so it has to go. */
#ifdef SURPLUS_COPY_KEPT
#define KEPT(old) (me.staged -> me.staged : old)
#else
#define KEPT(old) (me.staged -> me.staged : (IS_REPLICA -> old : 0))
#endif
#define OTHER_REPLICA ((me.replicas & ~BIT(id)) >> 1)
#define SERVES(w) \
  (COUNT(me.replicas) == 2 && worker[w].state != left && worker[w].state != registering && \
   worker[w].generation == me.generation && worker[w].epoch == me.epoch && worker[w].contents)
#ifdef ZEROS_FOR_NOT_HERE
#define SERVED_BY(w) ZEROS
#else
#define SERVED_BY(w) worker[w].contents
#endif
#define HAS_TRUTH(w) \
  (disk[w].prepared == last_commit -> disk[w].prepared_contents == truth \
                                    : disk[w].commit == last_commit && disk[w].contents == truth)
#define COPIES (HAS_TRUTH(0) + HAS_TRUTH(1) + HAS_TRUTH(2))

/* No swap can be sent for them any more, and forgetting them spares the search many states. */
inline forget_votes() {
  votes[0] = 0;
  votes[1] = 0;
  votes[2] = 0
}

inline record_commit() {
  my_disk.commit = my_disk.prepared;
  my_disk.contents = my_disk.prepared_contents;
  drop_prepared()
}

inline drop_prepared() {
  my_disk.prepared = NONE;
  my_disk.prepared_contents = 0
}

/* Having seen the view change, a worker lets the ledger say what became of its disk's last epoch. */
inline reconcile() {
  if
  :: my_disk.prepared == last_commit -> record_commit()
  /* What an earlier process has prepared stays until the block report. */
  :: my_disk.commit == last_commit && (me.state == left || me.state == registering)
  :: else ->
     if
     :: me.state == voted && my_disk.commit == last_commit ->
        reported_aborted = reported_aborted | BIT(ATTEMPT)
     :: else
     fi;
     drop_prepared()
  fi;
#ifndef OLD_DISK_COUNTS
  my_disk.contents = (my_disk.commit == last_commit -> my_disk.contents : 0);
#endif
  my_disk.commit = last_commit;
  me.commit = last_commit;
  me.contents = my_disk.contents;
  me.epoch = epoch;
  me.generation = generation;
  me.restored = 0;
  me.staged = 0;
  me.replicas = 0;
  acknowledged[id] = 0
}

inline forget_memory() {
  me.state = left;
  me.commit = NONE;
  me.contents = 0;
  me.restored = 0;
  me.staged = 0;
  me.replicas = 0;
  me.epoch = 0;
  crashes++
}

/* A replica that is still rebuilding the extent merges into what the other replica serves. */
inline receive_write(stamp) {
#ifndef NO_FENCE_ON_WRITES
  stamp == ATTEMPT &&
#endif
  me.state == running && IS_REPLICA && writes_sent & BIT(stamp) && !(acknowledged[id] & BIT(stamp)) &&
  (me.contents || SERVES(OTHER_REPLICA)) ->
  me.staged = (me.staged -> me.staged : (me.contents -> me.contents : SERVED_BY(OTHER_REPLICA)));
  me.staged = me.staged | BIT(stamp);
  acknowledged[id] = acknowledged[id] | BIT(stamp)
}

proctype Member(byte id) {
end:
  do
  /* An epoch. The root stands for all writers, and an epoch may also leave the extent alone. */
  :: d_step { me.state == running && me.generation == generation && IS_ROOT && me.epoch < EPOCHS &&
              !(writes_sent & BIT(ATTEMPT)) && !((votes[0] | votes[1] | votes[2]) & BIT(ATTEMPT)) ->
              writes_sent = writes_sent | BIT(ATTEMPT) }
  :: d_step { receive_write(1) }
  :: d_step { receive_write(2) }
  :: d_step { receive_write(3) }
  :: d_step { receive_write(4) }
  :: d_step { receive_write(5) }
  :: d_step { receive_write(6) }

  /* Repair. */
  :: d_step { me.state == running && IS_REPLICA && !me.contents && !me.restored &&
              SERVES(OTHER_REPLICA) -> me.restored = SERVED_BY(OTHER_REPLICA) }
  :: d_step { me.restored ->
              me.contents = me.restored;
#ifndef SEAL_NOT_DURABLE
              my_disk.contents = me.restored;
#endif
              me.restored = 0 }

  /* Prepare, once the drain is over. */
  :: d_step { me.state == running && me.epoch < EPOCHS && my_disk.prepared == NONE &&
#ifndef COMMIT_BEFORE_REPAIR
              COUNT(me.replicas) == 2 && (!IS_REPLICA || me.contents) &&
#endif
              (!(writes_sent & BIT(ATTEMPT)) || ALL(acknowledged, me.replicas, ATTEMPT)) ->
#ifndef NO_FSYNC
              my_disk.prepared = ATTEMPT;
              my_disk.prepared_contents = KEPT(my_disk.contents);
#endif
              votes[id] = votes[id] | BIT(ATTEMPT);
              me.state = voted }

  /* The record and the blocks are synced side by side, so a crash may leave the record alone. */
  :: d_step { me.state == running && me.epoch < EPOCHS && my_disk.prepared == NONE && me.staged &&
              crashes < CRASHES ->
              my_disk.prepared = ATTEMPT;
              my_disk.prepared_contents = ZEROS;
#ifdef VOTE_BEFORE_BLOCKS_ARE_SYNCED
              votes[id] = votes[id] | BIT(ATTEMPT);
#endif
              forget_memory() }

  /* The root sends its swap, which lands at any later time, even after the root's death. */
  :: d_step { me.state == voted && me.generation == generation && IS_ROOT && !swap &&
              me.epoch == epoch && ALL(votes, members, ATTEMPT) ->
              swap = ATTEMPT }

  /* The broadcast. The commit record follows in the background. */
  :: d_step { me.state == voted && last_commit == ATTEMPT ->
              me.contents = KEPT(me.contents);
              me.staged = 0;
              me.commit = last_commit;
              me.epoch++;
              me.state = running }
  :: d_step { me.state == running && my_disk.prepared == me.commit -> record_commit() }

  /* Failure. A worker starts a view change only while the ledger is at the worker's generation. */
  :: d_step { me.generation == generation && generation < GENERATIONS ->
              generation++;
              view_is_final = false;
              forget_votes();
              registered = 0;
              sources = 0 }
#ifdef DROP_BEFORE_VIEW_CHANGE
  :: d_step { me.state == voted -> drop_prepared() }
#endif
  :: d_step { me.generation < generation && !view_is_final ->
              reconcile();
              me.state = registering;
              registered = registered | BIT(id);
              sources = sources | (me.contents -> BIT(id) : 0) }
  :: d_step { me.state == registering && me.generation == generation && !view_is_final ->
              view_is_final = true;
              members = registered;
              registered = 0 }
  /* The block report: all members compute the same pair from the same reports. Without a copy they wait. */
  :: d_step { me.state == registering && me.generation == generation && view_is_final && sources ->
              drop_prepared();
              me.replicas = LOWEST(sources);
              me.replicas = me.replicas | (sources != me.replicas -> LOWEST(sources & ~me.replicas)
                                                                : LOWEST(members & ~me.replicas));
              me.state = running }
  :: d_step { crashes < CRASHES -> forget_memory() }
  :: d_step { crashes < CRASHES ->
              wipes_since_vote = wipes_since_vote + (my_disk.prepared != NONE);
              forget_memory();
              drop_prepared();
              my_disk.commit = NONE;
              my_disk.contents = 0;
              wipes_since_commit++ }
  od
}

proctype Ledger() {
end:
  do
  :: d_step { swap ->
              if
#ifdef NO_FENCE_ON_SWAP
              :: (swap - 1) % EPOCHS == epoch ->
#else
              :: swap == STAMP(generation, epoch) ->
#endif
                 last_commit = swap;
                 epoch++;
                 forget_votes();
                 truth = truth | writes_sent & BIT(swap);
                 /* A disk that was wiped after its worker voted is a loss since this commit. */
                 wipes_since_commit = wipes_since_vote;
                 wipes_since_vote = 0
              :: else
              fi;
              swap = 0 }
  od
}

#define READS_TRUTH(w) \
  (worker[w].commit != last_commit || !worker[w].contents || worker[w].contents == truth)

proctype Promises() {
end:
  do
  /* Saved: the last commit is on two disks, less those that were lost since. */
  :: atomic { COPIES + wipes_since_commit < 2 -> assert(false) }
  /* Snapshot: whoever would serve the extent at the last commit has its exact contents. */
  :: atomic { !(READS_TRUTH(0) && READS_TRUTH(1) && READS_TRUTH(2)) -> assert(false) }
  /* Rollback: a sync that was reported as aborted never commits. */
  :: atomic { reported_aborted & BIT(last_commit) -> assert(false) }
#ifdef REACH_REPAIRED_COMMIT
  /* Not a bug, but proof that the search gets to a commit that rests on a rebuilt copy. */
  :: atomic { epoch == EPOCHS && wipes_since_commit == 0 && disk[0].commit == NONE -> assert(false) }
#endif
  od
}

init {
  atomic {
    worker[0].contents = truth;
    worker[1].contents = truth;
    disk[0].contents = truth;
    disk[1].contents = truth;
    run Member(0);
    run Member(1);
    run Member(2);
    run Ledger();
    run Promises()
  }
}
