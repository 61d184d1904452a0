// Compression for lists and messages. Blocks have a codec of their own (storage/codec).
#pragma once

#include <string>
#include <string_view>

namespace epocharray {

/// The size of `bytes`, in eight bytes, and then those bytes deflated.
std::string deflated(std::string_view bytes);
/// Throws Malformed.
std::string inflated(std::string_view packed);

}  // namespace epocharray
