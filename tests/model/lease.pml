/* Leases, in discrete time: a root that reads the ledger, and a child that does so too, or gets what
 * is left of the root's lease. Both belong to generation 1, and may stand still for any time, with a
 * grant waiting in their socket. The other workers start a view change, finish it with or without
 * these two, and commit.
 *
 * Each -D that is tested with #ifdef plants one bug, which the search must find.
 *
 * In src/: Lease, CommitPoint::wait_for_stale_leases, and the ledger's old_lease_ms for must_wait. */

#define LEASE 5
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
  bool listed = true
};
Worker worker[2];

byte generation = 1; /* The ledger. */
bool view_is_final = true, must_wait;
byte since_view_change;
bool committed;      /* In a later generation, which makes the workers' caches stale. */
byte slow_ticks;     /* Ticks that the workers' clocks have missed. */

#define me worker[_pid]

active [2] proctype Member() {
end:
  do
  :: d_step { me.request == idle && !me.left -> me.request = asked }
  :: d_step { me.request == asked && generation == 1 ->
              me.request = granted;
              me.grant = LEASE - ALLOWANCE }
  :: d_step { me.request == asked && _pid == CHILD && !worker[ROOT].left ->
              me.request = granted;
#ifdef FRESH_LEASE_FOR_CHILD
              me.grant = (worker[ROOT].lease -> LEASE - ALLOWANCE : 0)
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
  :: d_step { generation > 1 && !me.left -> me.left = true }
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
  must_wait = must_wait || worker[h].listed && !worker[h].left;
  worker[h].listed = worker[h].left
}

active proctype Others() {
end:
  do
  :: d_step { generation < GENERATIONS ->
              generation++;
              view_is_final = false;
#ifdef VIEW_CHANGE_CLEARS_FLAG
              must_wait = false;
#endif
              since_view_change = 0 }
  :: d_step { !view_is_final -> decide_membership(ROOT); decide_membership(CHILD); view_is_final = true }
  :: d_step { view_is_final && generation > 1 && (!must_wait || since_view_change == LEASE) ->
              committed = true;
              must_wait = false }
  od
}
