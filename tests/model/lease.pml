/* Leases, in discrete time: a root that reads the ledger, and a child that does so too, or gets what
 * is left of the root's lease. Both belong to generation 1, and may stand still for any time, with a grant waiting in
 * their socket. The others start a view change, finish the view change with or without them, and commit.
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
typedef Holder {
  mtype request = idle;
  byte age;   /* Of the request, by the holder's clock. */
  byte grant;
  byte lease; /* What is left of it, by the holder's clock. */
  bool left;  /* It has seen the view change, and answers no more checkouts from generation 1. */
  bool listed = true
};
Holder holder[2];

byte generation = 1; /* The ledger. */
bool closed = true, must_wait;
byte since_raise;
bool committed;      /* In a later generation, which makes the holders' caches stale. */
byte slow_ticks;     /* Ticks that the holders' clocks have missed. */

#define me holder[_pid]

active [2] proctype Member() {
end:
  do
  :: d_step { me.request == idle && !me.left -> me.request = asked }
  :: d_step { me.request == asked && generation == 1 ->
              me.request = granted;
              me.grant = LEASE - ALLOWANCE }
  :: d_step { me.request == asked && _pid == CHILD && !holder[ROOT].left ->
              me.request = granted;
#ifdef FRESH_LEASE_FOR_CHILD
              me.grant = (holder[ROOT].lease -> LEASE - ALLOWANCE : 0)
#else
              me.grant = holder[ROOT].lease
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
  holder[h].lease = LESS(holder[h].lease, 1);
  holder[h].age = holder[h].age + (holder[h].request != idle && holder[h].age < LEASE)
}

active proctype Clock() {
end:
  do
  :: d_step { since_raise = since_raise + (since_raise < LEASE); tick(ROOT); tick(CHILD) }
  :: d_step { slow_ticks < 1 -> since_raise = since_raise + (since_raise < LEASE); slow_ticks++ }
  od
}

inline close_for(h) {
  must_wait = must_wait || holder[h].listed && !holder[h].left;
  holder[h].listed = holder[h].left
}

active proctype Others() {
end:
  do
  :: d_step { generation < GENERATIONS ->
              generation++;
              closed = false;
#ifdef RAISE_CLEARS_FLAG
              must_wait = false;
#endif
              since_raise = 0 }
  :: d_step { !closed -> close_for(ROOT); close_for(CHILD); closed = true }
  :: d_step { closed && generation > 1 && (!must_wait || since_raise == LEASE) ->
              committed = true;
              must_wait = false }
  od
}
