/* Reopening a store from its disks, with a worker on each of three machines.
 *
 * The ledger may be lost at any moment, also while the workers are still moving their disks to it.
 * Each reopening may leave out any one machine. That covers a machine that is lost, and one that is
 * only paused: its worker goes on in the old incarnation, and may later rejoin or be listed in
 * another reopening. Aborts are left to commit.pml, so a stamp is just an epoch, and every
 * incarnation repeats the stamps of the others. lease.pml has the timing of leases.
 *
 * Each name that is tested with #ifdef, and not defined here, plants a bug that the search must find.
 *
 * In src/: the plan is plan_reopening, a worker's first steps are DurableState::reconcile and catch_up,
 * and a sync's return is CommitConfirmation, or shows_confirmed after an abort. */

#define MACHINES 3
#define EPOCHS 2
#ifndef REOPENINGS
#define REOPENINGS 3
#endif

#define BIT(n) (1 << (n))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define EVERYONE (BIT(MACHINES) - 1)
#define NOBODY MACHINES

/* A commit is named by the incarnation that made it, and its epoch. The store begins at 0. */
#define COMMIT(incarnation, epoch) ((incarnation) * EPOCHS + (epoch))
#define EPOCH(commit) ((commit) == 0 -> 0 : ((commit) - 1) % EPOCHS + 1)
#define MAKER(commit) ((commit) == 0 -> 0 : ((commit) - 1) / EPOCHS)
#define COMMITS ((REOPENINGS + 1) * EPOCHS + 1)
#define NONE 15

typedef Disk {
  byte incarnation; /* Only durable state is here. */
  byte commit;
  byte prepared = NONE;
  byte parent = NONE; /* While `commit` is tentative: the one before, whose blocks it still has. */
  bool has_blocks = true /* False from catching up until the next commit has rebuilt them. */
};
Disk disk[MACHINES];
byte follows[MACHINES]; /* The incarnation whose ledger each worker's process was started on. */
byte syncing[MACHINES] = NONE; /* The commit that its program is waiting for. */

byte incarnation, last_commit, members = EVERYONE; /* The ledger. */
bool is_lost, must_wait;
byte reconciled = EVERYONE, ready = EVERYONE; /* Members that have reconciled, and caught up. */
bool running = true;
byte ancestors[REOPENINGS + 1];

/* What only the checks know. */
short history[COMMITS];  /* Each commit with all those before it. */
byte replicas[COMMITS];   /* Each extent is on two of these machines. */
byte recorded[COMMITS];  /* The machines that have ever recorded it. */
short made = 1;          /* The commits that a ledger has taken. */
short told = 1;          /* Those that a program has been told of. */
short rolled_back;       /* Those that a program has found to be gone. */
bool old_lease;          /* A worker that was left out can still answer from its cache. */
byte left_out = NOBODY;  /* By the last reopening. */

hidden byte m, was_undone;

#define me disk[_pid]
#define NEXT COMMIT(incarnation, EPOCH(last_commit) + 1)
#define IS_MEMBER (!is_lost && follows[_pid] == incarnation && (members & BIT(_pid)))
#ifdef MATCH_BY_STAMP
#define IS_LAST(commit) ((commit) != NONE && EPOCH(commit) == EPOCH(last_commit))
#else
#define IS_LAST(commit) ((commit) == last_commit)
#endif

inline record() {
  me.parent = (me.has_blocks -> me.commit : NONE);
  me.commit = me.prepared;
  me.prepared = NONE;
  me.has_blocks = true;
  recorded[me.commit] = recorded[me.commit] | BIT(_pid)
}

active [MACHINES] proctype Worker() {
end:
  do
  /* The new ledger says whether its prepared epoch committed. One that it undoes is kept for now,
   * since no disk may know of this reopening yet, and the next one may choose that epoch. */
  :: d_step { IS_MEMBER && !(reconciled & BIT(_pid)) ->
              if
              :: IS_LAST(me.prepared) -> record()
#ifdef PREPARE_DROPPED_AT_ONCE
              :: else -> me.prepared = NONE
#else
              :: else
#endif
              fi;
              reconciled = reconciled | BIT(_pid) }
  /* It moves its disk to the new incarnation, with its blocks or as an empty one. */
  :: d_step { IS_MEMBER && (reconciled & ~ready & BIT(_pid)) ->
              was_undone = me.parent == last_commit;
              if
              :: IS_LAST(me.commit) -> assert(me.commit == last_commit)
#ifndef TENTATIVE_COMMIT_IS_FINAL
              :: !IS_LAST(me.commit) && me.parent == last_commit ->
                 me.prepared = me.commit; me.commit = me.parent
#endif
              :: else -> me.commit = last_commit; me.prepared = NONE; me.has_blocks = false
              fi;
              assert(me.has_blocks || !was_undone);
              me.parent = NONE;
#ifndef INCARNATION_NOT_RECORDED
              me.incarnation = incarnation;
#endif
              ready = ready | BIT(_pid) }
  :: d_step { IS_MEMBER && running && syncing[_pid] == NONE && me.commit == last_commit &&
              EPOCH(last_commit) < EPOCHS ->
              me.prepared = NEXT;
              syncing[_pid] = NEXT }
  /* It hears of the commit, from the root or from the ledger, which may have been lost since. */
  :: d_step { syncing[_pid] != NONE && (made & BIT(syncing[_pid])) &&
              me.prepared == syncing[_pid] -> record() }
  /* Its sync returns. */
  :: d_step { syncing[_pid] != NONE &&
#ifndef OWN_MACHINE_NOT_AWAITED
              (recorded[syncing[_pid]] & BIT(_pid)) &&
#endif
#ifndef OTHER_MACHINE_NOT_AWAITED
              (recorded[syncing[_pid]] & ~BIT(_pid)) &&
#endif
              (made & BIT(syncing[_pid])) ->
              assert(history[last_commit] & BIT(syncing[_pid]));
              told = told | BIT(syncing[_pid]);
              me.parent = NONE;
              syncing[_pid] = NONE }
  /* After it was left out, it is started again, and joins between two syncs. */
  :: d_step { !is_lost && !(members & BIT(_pid)) &&
              syncing[(_pid + 1) % MACHINES] == NONE && syncing[(_pid + 2) % MACHINES] == NONE ->
              follows[_pid] = incarnation;
              syncing[_pid] = NONE;
              members = EVERYONE;
              running = false }
  od
}

#define HAS_PREPARED(m) (!(members & BIT(m)) || disk[m].prepared == NEXT)

active proctype Job() {
  d_step { history[0] = 1; replicas[0] = EVERYONE };
end:
  do
  /* The block report is over, and the programs go on from the last commit. */
  :: d_step { !is_lost && !running && ready == members ->
              running = true;
              for (m : 0 .. MACHINES - 1) {
                disk[m].prepared = (members & BIT(m) -> NONE : disk[m].prepared)
              };
              told = told | BIT(last_commit);
              rolled_back = made & ~history[last_commit] }
  :: d_step { !is_lost && running && EPOCH(last_commit) < EPOCHS &&
              HAS_PREPARED(0) && HAS_PREPARED(1) && HAS_PREPARED(2) && !(must_wait && old_lease) ->
              assert(!old_lease);
              history[NEXT] = history[last_commit] | BIT(NEXT);
              last_commit = NEXT;
              replicas[last_commit] = members;
              made = made | BIT(last_commit);
              must_wait = false }
  :: d_step { old_lease -> old_lease = false }
  :: d_step { !is_lost && incarnation < REOPENINGS -> is_lost = true }
  od
}

/* ---- The plan. Its variables are not part of the state. */

hidden byte other, listed, leading, chosen, base, copies, refused;
hidden byte best[MACHINES];

#define LISTED(m) (listed & BIT(m))
#ifdef OLD_INCARNATIONS_COUNT
#define SAME_INCARNATION(a, b) true
#define HAS_REPLACED(a, b) false
#else
#define SAME_INCARNATION(a, b) (disk[a].incarnation == disk[b].incarnation)
#define HAS_REPLACED(a, b) (ancestors[disk[a].incarnation] & BIT(disk[b].incarnation))
#endif
#define KNOWS(m, commit) ((ancestors[disk[m].incarnation] | BIT(disk[m].incarnation)) & BIT(MAKER(commit)))
#ifdef PREPARED_COUNTS_AS_COMMITTED
#define SHOWS(m) (disk[m].prepared != NONE -> disk[m].prepared : disk[m].commit)
#else
#define SHOWS(m) disk[m].commit
#endif

inline find_leading_disks() {
  leading = listed;
  for (m : 0 .. MACHINES - 1) {
    best[m] = SHOWS(m);
    for (other : 0 .. MACHINES - 1) {
      if
      :: LISTED(other) && HAS_REPLACED(other, m) -> leading = leading & ~BIT(m)
      :: LISTED(other) && SAME_INCARNATION(other, m) && EPOCH(SHOWS(other)) > EPOCH(best[m]) ->
         best[m] = SHOWS(other)
      :: else
      fi
    }
  }
}

inline choose_commit() {
  chosen = leading;
  base = NONE;
  refused = false;
  for (m : 0 .. MACHINES - 1) {
#ifndef OLD_INCARNATIONS_COUNT
#ifndef ABANDONED_REOPENINGS_COUNT
    for (other : 0 .. MACHINES - 1) {
      chosen = ((leading & BIT(other)) && !KNOWS(m, best[other]) -> chosen & ~BIT(m) : chosen)
    }
  };
  /* Any two reopenings share a host, whose promise gives the later one the higher number. */
  for (m : 0 .. MACHINES - 1) {
    for (other : 0 .. MACHINES - 1) {
      chosen = ((chosen & BIT(other)) && disk[other].incarnation > disk[m].incarnation ->
                chosen & ~BIT(m) : chosen)
    };
#endif
#endif
    refused = refused || (chosen & BIT(m)) && base != NONE && base != best[m];
    base = (chosen & BIT(m) -> best[m] : base)
  };
  refused = refused || base == NONE
}

inline find_copies() {
  copies = 0;
  for (m : 0 .. MACHINES - 1) {
    if
    :: LISTED(m) &&
#ifdef OLD_DISKS_AT_THE_SAME_COMMIT_DO_NOT_COUNT
       (leading & BIT(m)) &&
#endif
       (disk[m].commit == base && disk[m].has_blocks || disk[m].prepared == base ||
        disk[m].parent == base) ->
       copies = copies | BIT(m)
    :: else
    fi
  }
}

inline make_ledger(absent) {
  assert(made & BIT(base));
  assert((told & ~history[base]) == 0);
  assert((rolled_back & history[base]) == 0);
  assert(COUNT(replicas[base] & ~copies) <= 1);
  incarnation++;
  for (m : 0 .. MACHINES - 1) {
    if
    :: LISTED(m) ->
       ancestors[incarnation] = ancestors[incarnation] | BIT(disk[m].incarnation) |
                                (chosen & BIT(m) -> ancestors[disk[m].incarnation] : 0);
       follows[m] = incarnation
    :: else
    fi
  };
  last_commit = base;
  members = listed;
  left_out = absent;
  reconciled = 0;
  ready = 0;
  running = false;
  is_lost = false;
  old_lease = old_lease || absent != NOBODY;
#ifndef NO_WAIT_FOR_LEASES
  must_wait = true
#endif
}

inline reopen(absent) {
  listed = EVERYONE & ~BIT(absent);
  for (m : 0 .. MACHINES - 1) { syncing[m] = (LISTED(m) -> NONE : syncing[m]) };
  find_leading_disks();
  choose_commit();
  if
  :: !refused ->
     find_copies();
#ifndef NO_CHECK_OF_COPIES
     refused = COUNT(replicas[base] & ~copies) > 1
#endif
  :: else
  fi;
  if
  /* A reopening must work if it has all hosts, if it is the first, if it repeats the last one with
   * the same hosts, or if a sync has returned since the last one. */
  :: refused -> assert(absent != NOBODY);
                assert(incarnation > 0 && (absent != left_out || members != listed));
                assert(!(told >> COMMIT(incarnation, 1)))
  :: else -> make_ledger(absent)
  fi;
  skip
}

active proctype Operator() {
end:
  do
  :: d_step { is_lost -> reopen(0) }
  :: d_step { is_lost -> reopen(1) }
  :: d_step { is_lost -> reopen(2) }
  :: d_step { is_lost -> reopen(NOBODY) }
  od
}
