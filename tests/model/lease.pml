/* Leases, in discrete time: a root that reads the ledger, and a child that does so too, or gets what
 * is left of the root's lease. Both belong to generation 1, and may stand still for any time, with a
 * grant waiting in their socket. The other workers start a view change, finish it with or without
 * these two, and commit. They need no reason for that, so most view changes are false alarms.
 *
 * The root may switch between short and long leases. A worker's connections may be reset, and the
 * script around it may end, while it lives on. Or it may really end.
 *
 * Each -D that is tested with #ifdef plants one bug, which the search must find.
 *
 * In src/: Lease, LeaseLength, LeaseHolder, CommitPoint::wait_for_stale_leases, and the ledger's old_lease_ms for must_wait. */

#define LEASE 5
#define SHORT 3
#ifdef NO_DRIFT_ALLOWANCE
#define ALLOWANCE 0
#else
#define ALLOWANCE 1
#endif
#define GENERATIONS 4
#define ROOT 0
#define CHILD 1
#define LESS(a, b) ((a) > (b) -> (a) - (b) : 0)

mtype = { idle, asked, granted };
typedef Worker {
  mtype request = idle;
  byte age;   /* Of the request, by the worker's clock. */
  byte grant;
  byte lease; /* What is left of it, by the worker's clock. */
  bool left;  /* It has seen the view change, and answers no more checkouts from generation 1. */
  bool listed = true;
  bool ended
};
Worker worker[2];

byte generation = 1; /* The ledger. */
bool view_is_final = true, has_long_leases;
byte must_wait;
byte since_view_change;
bool committed;      /* In a later generation, which makes the workers' caches stale. */
byte slow_ticks;     /* Ticks that the workers' clocks have missed. */

bool grants_long;    /* The root. */

#define me worker[_pid]
#define FROM_LEDGER ((_pid == ROOT && grants_long -> LEASE : SHORT) - ALLOWANCE)

/* What it then no longer uses is cleared, which saves states. */
inline leave() {
  me.left = true; me.request = idle; me.age = 0; me.grant = 0; me.lease = 0
}

active [2] proctype Member() {
end:
  do
  :: d_step { me.request == idle && !me.left -> me.request = asked }
  :: d_step { me.request == asked && generation == 1 ->
              me.request = granted;
              me.grant = FROM_LEDGER }
  :: d_step { me.request == asked && _pid == CHILD && !worker[ROOT].left ->
              me.request = granted;
#ifdef FRESH_LEASE_FOR_CHILD
              me.grant = (worker[ROOT].lease -> FROM_LEDGER : 0)
#else
              me.grant = worker[ROOT].lease
#endif
            }
  :: d_step { me.request == granted ->
#ifdef LEASE_FROM_RECEIPT
              me.lease = me.grant;
#else
              me.lease = (LESS(me.grant, me.age) > me.lease -> me.grant - me.age : me.lease);
#endif
              me.request = idle;
              me.age = 0;
              me.grant = 0 }
  :: d_step { generation > 1 && !me.left -> leave() }
  :: d_step { _pid == CHILD && !me.left -> me.ended = true;
#ifndef RESET_OR_SCRIPT_PROVES_THE_END
              leave()
#endif
            }
  :: d_step { _pid == ROOT && generation == 1 -> has_long_leases = true }
  :: d_step {
#ifndef LONG_BEFORE_THE_LEDGER_KNOWS
              has_long_leases &&
#endif
              _pid == ROOT && generation == 1 -> grants_long = !grants_long }
  :: d_step { _pid == ROOT && generation == 1 &&
#ifndef SHORT_WHILE_A_LONG_ONE_RUNS
              me.lease == 0 && me.grant == 0 &&
#endif
              !grants_long -> has_long_leases = false }
  /* A checkout from the cache. */
  :: d_step {
#ifndef NO_LEASE_CHECK
              me.lease > 0 &&
#endif
              !me.left -> assert(!committed) }
  od
}

inline tick(h) {
  worker[h].lease = LESS(worker[h].lease, 1);
  worker[h].age = worker[h].age + (worker[h].request != idle && worker[h].age < LEASE)
}

active proctype Clock() {
end:
  do
  :: d_step { since_view_change = since_view_change + (since_view_change < LEASE);
              tick(ROOT); tick(CHILD) }
  :: d_step { slow_ticks < 1 ->
              since_view_change = since_view_change + (since_view_change < LEASE); slow_ticks++ }
  od
}

inline decide_membership(h) {
  if
  :: worker[h].listed && !worker[h].left && !worker[h].ended ->
     must_wait = (has_long_leases -> LEASE : SHORT)
  :: else
  fi;
  worker[h].listed = worker[h].left
}

active proctype Others() {
end:
  do
  :: d_step { generation < GENERATIONS ->
              generation++;
              grants_long = false;
              view_is_final = false;
#ifdef VIEW_CHANGE_CLEARS_FLAG
              must_wait = 0;
#endif
              since_view_change = 0 }
  :: d_step { !view_is_final -> decide_membership(ROOT); decide_membership(CHILD); view_is_final = true }
  :: d_step { view_is_final && generation > 1 && since_view_change >= must_wait ->
              committed = true;
              must_wait = 0 }
  od
}
