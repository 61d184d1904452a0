// Any block survives encoding and decoding, and decoding arbitrary bytes never writes outside the
// block.
#include <fuzzer/FuzzedDataProvider.h>

#include "storage/codec/bit_planes.h"
#include "storage/codec/encoded_block.h"

namespace epocharray {
namespace {

/// On the heap and no longer than it has to be, so that the sanitizer sees any overrun.
Buffer block_of(const std::string& bytes) {
  const std::shared_ptr<std::byte[]> memory(new std::byte[bytes.size()]);
  std::memcpy(memory.get(), bytes.data(), bytes.size());
  return {{memory, memory.get()}, bytes.size()};
}

void check_round_trip(const std::string& bytes) {
  const Buffer block = block_of(bytes);
  const size_t encoded_bytes = compress(block.data(), block).size();
  EA_CHECK(expand(block.span(), encoded_bytes) && block.view() == bytes);
}

/// Puts the description after every length in turn, so that one of them may fit it.
void check_forgery(const std::string& description, size_t block_bytes) {
  const Buffer block = block_of(std::string(block_bytes, '?'));
  for (size_t end = description.size(); end <= block_bytes; end += codec::kWordBytes) {
    description.copy(reinterpret_cast<char*>(block.data()) + end - description.size(), end);
    const bool is_accepted = is_encoded_block(block.first(end).span(), block_bytes);
    EA_CHECK(!expand(block.span(), end) || is_accepted);
  }
}

}  // namespace
}  // namespace epocharray

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const size_t block_bytes = size_t{4096} << input.ConsumeIntegralInRange(0, 2);
  const std::string changes = input.ConsumeRandomLengthString();
  const std::string record = input.ConsumeRemainingBytesAsString();
  epocharray::check_forgery(record, block_bytes);

  std::string block(block_bytes, '\0');
  for (size_t at = 0; at < block_bytes && !record.empty(); ++at) {
    block[at] = record[at % record.size()];
  }
  for (size_t at = 0; at < changes.size(); ++at) block[at * 997 % block_bytes] ^= changes[at];
  epocharray::check_round_trip(block);
  return 0;
}
