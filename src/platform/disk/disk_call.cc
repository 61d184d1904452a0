#include "platform/disk/disk_call.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/free_space.h"

namespace epocharray {
namespace {

using Kind = DiskRequest::Kind;

void drop_front(std::span<iovec>& pieces, size_t bytes) {
  for (; !pieces.empty() && bytes >= pieces.front().iov_len; pieces = pieces.subspan(1)) {
    bytes -= pieces.front().iov_len;
  }
  if (pieces.empty()) return;
  pieces.front().iov_base = static_cast<char*>(pieces.front().iov_base) + bytes;
  pieces.front().iov_len -= bytes;
}

int transfer(const DiskCall& call) {
  const std::span<const iovec> pieces = call.begin_transfer();
  std::vector<iovec> copy(pieces.begin(), pieces.end());
  std::span<iovec> left = copy;
  for (auto offset = static_cast<off_t>(call.offset); !left.empty();) {
    const auto function = call.kind == Kind::read ? preadv : pwritev;
    const ssize_t bytes =
        function(call.descriptor, left.data(), static_cast<int>(left.size()), offset);
    if (bytes < 0) return -1;
    drop_front(left, bytes);
    offset += bytes;
    if (call.kind == Kind::read && (bytes == 0 || bytes % kPageBytes != 0)) {  // The file's end.
      for (const iovec& piece : left) std::memset(piece.iov_base, 0, piece.iov_len);
      break;
    }
  }
  call.end_transfer();
  return 0;
}

/// Drops the call's pages from the page cache. Only clean pages can be dropped, so written pages
/// are written out first. The caller's later sync still reports any errors of the write.
int leave_page_cache(const DiskCall& call) {
  const auto offset = static_cast<off_t>(call.offset);
  const auto bytes = static_cast<off_t>(call.bytes);
  constexpr unsigned kWriteOut =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  if (call.kind == Kind::write && sync_file_range(call.descriptor, offset, bytes, kWriteOut) != 0 &&
      errno != ENOSYS) {
    return -1;
  }
  posix_fadvise(call.descriptor, offset, bytes, POSIX_FADV_DONTNEED);
  return 0;
}

bool has_room_for(const DiskCall& call) {
  const std::optional<FreeSpace> space = free_space_at(call.descriptor);
  if (!space) return true;
  return call.is_for_blocks ? space->has_room_for_blocks(call.bytes)
                            : space->has_room_for_metadata(call.bytes);
}

int allocate(int descriptor, off_t offset, off_t bytes) {
  if (fallocate(descriptor, 0, offset, bytes) == 0) return 0;
  if (errno != EOPNOTSUPP) return -1;
  // A file system without fallocate can't reserve space. It reports a full disk only at the write.
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return -1;
  return status.st_size >= offset + bytes ? 0 : ftruncate(descriptor, offset + bytes);
}

int system_call(const DiskCall& call) {
  const auto offset = static_cast<off_t>(call.offset);
  const auto bytes = static_cast<off_t>(call.bytes);
  switch (call.kind) {
    case Kind::read:
    case Kind::write:
      if (transfer(call) != 0) return -1;
      return call.is_direct ? 0 : leave_page_cache(call);
    case Kind::sync:
      return fdatasync(call.descriptor);
    case Kind::allocate:
      if (has_room_for(call)) return allocate(call.descriptor, offset, bytes);
      errno = ENOSPC;
      return -1;
    case Kind::release:
      return fallocate(call.descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes);
    case Kind::truncate:
      break;
  }
  return ftruncate(call.descriptor, offset);
}

}  // namespace

std::span<const iovec> DiskCall::begin_transfer() const {
  if (kind == Kind::write) {
    for (const auto [own, buffer] : bounces) std::memcpy(buffer, own.data(), own.size());
  }
  return pieces;
}

void DiskCall::end_transfer() const {
  if (kind != Kind::read) return;
  for (const auto [own, buffer] : bounces) std::memcpy(own.data(), buffer, own.size());
}

void perform_blocking(DiskCall& call) {
  if (call.other_work) {
    call.error = call.other_work();
    return;
  }
  do {
    call.error = {system_call(call) == 0 ? 0 : errno, std::generic_category()};
  } while (call.error == std::errc::interrupted);
}

}  // namespace epocharray
