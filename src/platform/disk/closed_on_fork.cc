#include "platform/disk/closed_on_fork.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>

namespace epocharray {

ClosedOnFork& ClosedOnFork::get() {
  static auto* const the_one = new ClosedOnFork;  // A disk may still be in use during the exit.
  return *the_one;
}

ClosedOnFork::ClosedOnFork() {
  pthread_atfork([] { get().mutex.lock(); }, [] { get().mutex.unlock(); },
                 [] { get().in_child(); });
}

void ClosedOnFork::in_child() {
  const Descriptor nothing(open("/dev/null", O_RDONLY | O_CLOEXEC));
  for (const int descriptor : descriptors) dup3(nothing.get(), descriptor, O_CLOEXEC);
  descriptors.clear();
  mutex.unlock();
}

LockDescriptor& LockDescriptor::operator=(Descriptor opened) {
  const int error_of_opening = errno;
  ClosedOnFork& forks = ClosedOnFork::get();
  const std::lock_guard lock(forks.mutex);
  std::erase(forks.descriptors, get());
  Descriptor::operator=(Descriptor(opened.release()));
  if (*this) forks.descriptors.push_back(get());
  errno = error_of_opening;
  return *this;
}

}  // namespace epocharray
