# After a loss, a reduction in `make_all` saw finished records

**How it showed.** `make_all` set records to 1 in one phase, and took their maximum in the next. After a kill between the
two, the maximum was the recipe's final 10.

**Cause.** A derived array has one copy also between the passes of its making, and the recipe can give only the last values.

**Fix.** A public recipe has one pass, and earlier passes go into an ordinary array. Only the tree codes, which write each
point once and read none before, keep phases of their own (`detail::derive_in_phases`). The marks of unsettled recipes went
with that, and their fields are reserved.

**Test.** `AnOwnerIsLostBetweenThePassesOfAMaking` in tests/cluster/programs/derived.cc, and the assertion before it.

**Cost.** The earlier passes have two copies.
