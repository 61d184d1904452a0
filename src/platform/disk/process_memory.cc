#include "platform/disk/process_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstring>

#include "io/off_loop.h"
#include "platform/disk/data_folder.h"

namespace epocharray {
namespace {

/// The memfd begins with the path of its owner's file of blocks, and the table follows.
constexpr size_t kPathBytes = 4096;
/// The memfd's size is sealed, so that no neighbour gets a SIGBUS from its mapping.
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

/// Null on failure.
std::shared_ptr<char> map_file(int descriptor, size_t bytes, int protection) {
  void* memory = mmap(nullptr, bytes, protection, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) return nullptr;
  madvise(memory, bytes, MADV_DONTFORK);
  return {static_cast<char*>(memory), [bytes](char* data) { munmap(data, bytes); }};
}

std::shared_ptr<const ForeignFile> open_for_reading(const std::string& path) {
  auto file = std::make_shared<ForeignFile>();
  file->descriptor = Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_DIRECT));
  file->is_direct = static_cast<bool>(file->descriptor);
  if (!file->is_direct) file->descriptor = Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return file;
}

class Process final : public Neighbour {
 public:
  Process(Loop& loop, Disk& disk, pid_t pid, Descriptor memfd, std::shared_ptr<char> mapping,
          size_t bytes)
      : loop_(loop),
        disk_(disk),
        pid_(pid),
        memfd_(std::move(memfd)),
        mapping_(std::move(mapping)),
        words_((bytes - kPathBytes) / sizeof(uint64_t)) {}

  std::span<const uint64_t> table() const override {
    return {reinterpret_cast<const uint64_t*>(mapping_.get() + kPathBytes), words_};
  }

  bool read_table(size_t first_word, std::span<uint64_t> into) override {
    const auto offset = static_cast<off_t>(kPathBytes + first_word * sizeof(uint64_t));
    return pread(memfd_.get(), into.data(), into.size_bytes(), offset) ==
           static_cast<ssize_t>(into.size_bytes());
  }

  Task<bool> read_memory(uint64_t address, std::span<std::byte> into) override {
    const iovec local{into.data(), into.size()};
    const iovec remote{reinterpret_cast<void*>(address), into.size()};  // NOLINT
    ssize_t bytes = 0;
    OffLoop copying(loop_, into.size(),
                    [&] { bytes = process_vm_readv(pid_, &local, 1, &remote, 1, 0); });
    co_await copying.done();
    co_return bytes == std::ssize(into);
  }

  void read_blocks_file(uint64_t offset, Buffer into,
                        std::function<void(std::error_code)> done) override {
    if (!blocks_) blocks_ = open_for_reading({mapping_.get(), strnlen(mapping_.get(), kPathBytes)});
    if (!blocks_->descriptor) return done(std::make_error_code(std::errc::bad_file_descriptor));
    disk_.start({.kind = DiskRequest::Kind::read,
                 .offset = offset,
                 .buffer = std::move(into),
                 .foreign_file = blocks_},
                std::move(done));
  }

 private:
  Loop& loop_;
  Disk& disk_;
  const pid_t pid_;
  const Descriptor memfd_;
  const std::shared_ptr<char> mapping_;
  const size_t words_;
  std::shared_ptr<const ForeignFile> blocks_;
};

class ProcessMemory final : public SharedMemory {
 public:
  ProcessMemory(Loop& loop, Disk& disk, std::string blocks_file)
      : loop_(loop), disk_(disk), blocks_file_(std::move(blocks_file)) {}

  std::span<uint64_t> create(size_t words) override {
    const size_t bytes = kPathBytes + words * sizeof(uint64_t);
    memfd_ = Descriptor(memfd_create("epocharray", MFD_CLOEXEC | MFD_ALLOW_SEALING));
    if (!memfd_ || ftruncate(memfd_.get(), static_cast<off_t>(bytes)) != 0 ||
        fcntl(memfd_.get(), F_ADD_SEALS, kSeals) != 0) {
      return {};
    }
    mapping_ = map_file(memfd_.get(), bytes, PROT_READ | PROT_WRITE);
    if (!mapping_) return {};
    blocks_file_.copy(mapping_.get(), kPathBytes - 1);
    // Under Yama only ancestors may read a process's memory. This admits the launcher's children.
    if (const pid_t launcher = getppid(); launcher > 1) prctl(PR_SET_PTRACER, launcher, 0, 0, 0);
    return {reinterpret_cast<uint64_t*>(mapping_.get() + kPathBytes), words};
  }

  uint64_t handle() const override {
    return mapping_ ? uint64_t(getpid()) << 32 | uint64_t(memfd_.get()) : 0;
  }

  std::unique_ptr<Neighbour> attach(uint64_t handle) override {
    const auto pid = static_cast<pid_t>(handle >> 32);
    const std::string link = fmt::format("/proc/{}/fd/{}", pid, static_cast<uint32_t>(handle));
    // In another namespace of process ids the link could lead to any file, and opening a pipe would
    // block.
    std::error_code error;
    if (!std::filesystem::read_symlink(link, error).string().starts_with("/memfd:epocharray")) {
      return nullptr;
    }
    Descriptor memfd(open(link.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    struct stat status {};
    if (!memfd || (fcntl(memfd.get(), F_GET_SEALS) & kSeals) != kSeals ||
        fstat(memfd.get(), &status) != 0 || status.st_size <= static_cast<off_t>(kPathBytes)) {
      return nullptr;
    }
    std::shared_ptr<char> mapping = map_file(memfd.get(), status.st_size, PROT_READ);
    if (!mapping) return nullptr;
    return std::make_unique<Process>(loop_, disk_, pid, std::move(memfd), std::move(mapping),
                                     status.st_size);
  }

 private:
  Loop& loop_;
  Disk& disk_;
  const std::string blocks_file_;
  Descriptor memfd_;
  std::shared_ptr<char> mapping_;
};

}  // namespace

std::unique_ptr<SharedMemory> open_process_memory(Loop& loop, Disk& disk,
                                                  const std::filesystem::path& blocks_file) {
  return std::make_unique<ProcessMemory>(loop, disk, std::filesystem::absolute(blocks_file));
}

}  // namespace epocharray
