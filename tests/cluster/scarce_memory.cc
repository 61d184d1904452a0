// A library to preload into a job. The first time that a process asks `operator new` for at least
// SCARCE_MEMORY_BYTES, it gets std::bad_alloc, if it can remove the file `scarce` of its folder.
#include <unistd.h>

#include <cstdlib>
#include <new>

void* operator new(size_t bytes) {
  static const char* const limit = getenv("SCARCE_MEMORY_BYTES");
  const bool is_refused = bytes >= strtoull(limit, nullptr, 10) && unlink("scarce") == 0;
  void* const memory = is_refused ? nullptr : malloc(bytes);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

void operator delete(void* memory) noexcept { free(memory); }
void operator delete(void* memory, size_t /*bytes*/) noexcept { free(memory); }
