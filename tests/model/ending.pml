/* The end of a run, from its last phase to the launchers' exit codes. Each host has one worker,
 * whose program is told its rank and the size, writes a file for them, passes the last barrier,
 * writes another file, and exits. Workers may be killed, or fail. Hosts may be lost with their
 * disks, or join late. A launcher may give up waiting at any time, as when the ledger is lost.
 *
 * A launcher that exits with 0, or has a mark of success on its disk, vouches that there is a whole
 * set of both files, for one number of ranks. It also vouches that a first try has left no file of a
 * rank beyond those, and that no worker which was left out may yet write one.
 *
 * Each -D that is tested with #ifdef plants one bug, which the search must find.
 *
 * In src/: Client::leave, ToldRanks, note_absent_members, Supervisor::must_replay_end, OtherHosts::agree_on_end, judge_end and replay_end. */

#define HOSTS 3
#ifndef FAULTS
#define FAULTS 3
#endif
#define TRIES 3

mtype = { starting, told, at_barrier, leaving, has_left, finished, outdated, retired, killed,
          failed, succeeded, replay };
typedef Host {
  mtype worker = starting;
  byte rank, size; /* As its program was told. */
  byte views;      /* The view changes since it was told, up to two. */
  byte try;        /* The last that its launcher has started. */
  mtype exit;      /* The launcher's. */
  bool is_marked, is_lost
};
Host host[HOSTS];

bool is_member[HOSTS]; /* The ledger: the members are those of the last barrier once it has ended. */
bool was_member[HOSTS]; /* Since the last commit. */
bool has_ended;
byte try;
mtype tally[HOSTS * TRIES], verdict[TRIES];
byte ranks[TRIES], gatherer[TRIES];

byte early_file[HOSTS], late_file[HOSTS]; /* By rank: the size for which it was written. */
byte faults, most_ranks;

#define me host[_pid]
#define BELOW(n) (((n) > 0 && is_member[0]) + ((n) > 1 && is_member[1]) + ((n) > 2 && is_member[2]))
#define RANK BELOW(_pid)
#define SIZE BELOW(HOSTS)
#define RUNS (!has_ended && me.try == try)
#define IS_UP (me.exit == 0 && !me.is_lost)
#define IS_ALIVE (me.worker == starting || me.worker == told || me.worker == at_barrier || \
                  me.worker == leaving || me.worker == has_left)
#define WAITS(h) (!is_member[h] || (host[h].worker == at_barrier && host[h].try == try))
#define TALLY(h) tally[me.try * HOSTS + h]
#define COUNT(what) ((TALLY(0) == what) + (TALLY(1) == what) + (TALLY(2) == what))
#define HAS_TOLD(h) (!is_member[h] || TALLY(h) != 0)
#define IS_WHOLE(n, r) (r < n -> early_file[r] == n && late_file[r] == n : \
                                 early_file[r] + late_file[r] == 0)
#define HAS_SET(n) (IS_WHOLE(n, 0) && IS_WHOLE(n, 1) && IS_WHOLE(n, 2))

#define IS_ABSENT(h) (was_member[h] && !is_member[h])
#define MAY_WRITE_LATE(h) (host[h].worker == told && !is_member[h])

inline vouch() {
  assert(HAS_SET(1) || HAS_SET(2) || HAS_SET(3));
  assert(!MAY_WRITE_LATE(0) && !MAY_WRITE_LATE(1) && !MAY_WRITE_LATE(2))
}

/* An end without one of the first try's workers would leave that one's files beside its own. */
inline come_to_barrier() {
  if
#ifdef COUNTS_RANKS_AND_NOT_WORKERS
  :: SIZE < most_ranks -> me.worker = failed
#else
#ifndef ENDS_WITH_FEWER_RANKS
  :: IS_ABSENT(0) || IS_ABSENT(1) || IS_ABSENT(2) -> me.worker = failed
#endif
#endif
  :: else -> me.worker = at_barrier
  fi
}

active [HOSTS] proctype Launcher() {
end:
  do
  /* The worker. */
  :: d_step { IS_UP && me.worker == starting && RUNS && is_member[_pid] ->
              me.rank = RANK; me.size = SIZE; me.views = 0;
              early_file[me.rank] = me.size;
              me.worker = told }
#ifdef COUNTS_ONLY_THE_LAST_ANSWER
  :: d_step { IS_UP && me.worker == told && RUNS && is_member[_pid] ->
              me.rank = RANK; me.size = SIZE; me.views = 0 }
#endif
  :: d_step { IS_UP && me.worker == told && RUNS && is_member[_pid] -> come_to_barrier() }
  :: d_step { IS_UP && me.worker == leaving ->
              if
#ifndef IGNORES_CHANGED_RANKS
              :: me.rank != RANK || me.size != SIZE -> me.worker = outdated
#endif
#ifndef MISSES_A_CHANGE_THAT_WAS_UNDONE
              :: me.views == 2 -> me.worker = outdated
#endif
              :: else -> me.worker = has_left
              fi }
  :: d_step { IS_UP && me.worker == has_left -> late_file[me.rank] = me.size; me.worker = finished }
  :: d_step { IS_UP && IS_ALIVE && me.worker != leaving && me.worker != has_left &&
              has_ended && me.try == try ->
#ifdef LATE_WORKER_COUNTS
              me.worker = finished
#else
              me.worker = retired
#endif
            }
  :: d_step { IS_UP && IS_ALIVE && faults < FAULTS ->
              faults++;
#ifdef ONLY_WORKERS_KNOW_THE_FIRST_TRY
              was_member[0] = is_member[0]; was_member[1] = is_member[1]; was_member[2] = is_member[2];
#endif
              me.worker = (has_ended -> killed : starting) }
  :: d_step { IS_UP && me.worker == has_left && faults < FAULTS -> faults++; me.worker = failed }

  /* The launcher. */
  :: d_step { IS_UP && me.worker == failed -> me.exit = failed }
  :: d_step { IS_UP && !IS_ALIVE && me.worker != failed && TALLY(_pid) == 0 ->
#ifdef MARKS_BEFORE_THE_VERDICT
              me.is_marked = me.worker == finished;
#endif
              TALLY(_pid) = me.worker }
  :: d_step { IS_UP && TALLY(_pid) != 0 && gatherer[me.try] == _pid && verdict[me.try] == 0 &&
#ifdef WAITS_ONLY_FOR_RANK_0
              true ->
              verdict[me.try] = (me.worker == finished -> succeeded : failed)
#else
              HAS_TOLD(0) && HAS_TOLD(1) && HAS_TOLD(2) ->
              verdict[me.try] = (COUNT(finished) == ranks[me.try] -> succeeded :
                                 (me.try + 1 < TRIES -> replay : failed))
#endif
            }
  :: d_step { IS_UP && TALLY(_pid) != 0 && verdict[me.try] == succeeded ->
              me.is_marked = true; me.exit = succeeded }
  :: d_step { IS_UP && TALLY(_pid) != 0 && verdict[me.try] == replay ->
#ifdef FORGETS_THE_FIRST_TRY
              was_member[0] = false; was_member[1] = false; was_member[2] = false;
#endif
              me.try++; me.worker = starting;
              if
              :: has_ended && try + 1 == me.try -> try++; has_ended = false
              :: else
              fi }
  :: d_step { IS_UP && TALLY(_pid) != 0 && (verdict[me.try] == failed || faults < FAULTS) ->
              faults = faults + (verdict[me.try] != failed);
              me.exit = failed }
  :: d_step { !me.is_lost && faults < FAULTS -> faults++; me.is_lost = true; me.is_marked = false }
  :: d_step { me.exit == succeeded || me.is_marked -> vouch() }
  od
}

/* A view change aborts the barrier, and the workers that stay learn the new size. A worker writes its
 * first file as soon as it is told its rank: no fence can stop the late write of a paused process. */
inline change_view(changed) {
  is_member[changed] = !is_member[changed];
  for (h : 0 .. HOSTS - 1) {
    host[h].views = (host[h].views < 2 -> host[h].views + 1 : 2);
    host[h].worker = (host[h].worker == at_barrier -> told : host[h].worker);
    was_member[h] = was_member[h] || is_member[h]
  }
  most_ranks = (SIZE > most_ranks -> SIZE : most_ranks);
  h = 0
}

#define RUNS_UNLESS(h, n) (h == n || !is_member[h] || host[h].try == try)
#define OTHERS_RUN(n) (RUNS_UNLESS(0, n) && RUNS_UNLESS(1, n) && RUNS_UNLESS(2, n))
#define MAY_LEAVE_OUT(n) (!has_ended && is_member[n] && SIZE > 1 && OTHERS_RUN(n))
#define MAY_ADMIT(n) (!has_ended && !is_member[n] && host[n].worker == starting && OTHERS_RUN(n))

active proctype Ledger() {
  byte h;
  atomic {
    is_member[0] = true; is_member[1] = true;
    if
    :: skip
    :: is_member[1] = false /* It joins late, or never. */
    fi;
    change_view(2)
  }
end:
  do
  :: d_step { MAY_LEAVE_OUT(0) && faults < FAULTS -> faults++; change_view(0) }
  :: d_step { MAY_LEAVE_OUT(1) && faults < FAULTS -> faults++; change_view(1) }
  :: d_step { MAY_LEAVE_OUT(2) && faults < FAULTS -> faults++; change_view(2) }
  :: d_step { MAY_ADMIT(0) -> change_view(0) }
  :: d_step { MAY_ADMIT(1) -> change_view(1) }
  :: d_step { MAY_ADMIT(2) -> change_view(2) }
  :: d_step { !has_ended && WAITS(0) && WAITS(1) && WAITS(2) ->
              has_ended = true;
              ranks[try] = SIZE;
              gatherer[try] = (is_member[0] -> 0 : (is_member[1] -> 1 : 2));
              for (h : 0 .. HOSTS - 1) {
                if
                :: is_member[h] -> host[h].worker = leaving
                :: else
                fi
              }
              h = 0 }
  od
}
