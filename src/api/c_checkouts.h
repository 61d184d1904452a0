// The checkouts of C and Fortran, which have no unwinding that would end those of a failed body.
// Any thread may make these calls.
#pragma once

#include "epocharray/checkout.hpp"
#include "epocharray/epocharray.h"

namespace epocharray::detail {

/// A read shows the cache's memory.
ea_checkout* open_for_c(Checkout<const std::byte> read);
/// A write gets memory of its own. Nobody can tell which thread is filling it, so that memory must
/// outlast a cancellation.
ea_checkout* open_for_c(Checkout<std::byte> write);
void* data_of(const ea_checkout* checkout);
/// Also frees it. It may be null.
void end_for_c(ea_checkout* checkout, bool is_written);

/// Cancels all open writes. The reads go on, since any thread may be using their memory. Nothing is
/// freed, since the program may still end them itself.
void abandon_checkouts_of_failed_body();
/// Whether a read that was open when a body failed is still open. It may never be released, so
/// syncs must not wait for it.
bool has_abandoned_reads();

}  // namespace epocharray::detail
