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

/// Call it on the body's thread. Cancels all writes, and the reads of this thread and of threads
/// that have ended. Nothing is freed, since the program may still end them itself.
void cancel_checkouts_of_failed_body();

}  // namespace epocharray::detail
