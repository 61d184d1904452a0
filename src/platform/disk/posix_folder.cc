#include "platform/disk/posix_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <future>

#include "base/files.h"
#include "io/disk.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

template <class Call>
Task<std::invoke_result_t<Call>> call_here(Call call) {
  co_return call();
}

template <class Call, class Result = std::invoke_result_t<Call>>
Task<Result> call_elsewhere(RunBlocking run, Call call) {
  const auto packaged = std::make_shared<std::packaged_task<Result()>>(std::move(call));
  std::future<Result> result = packaged->get_future();
  std::function<void()> work = [packaged] { (*packaged)(); };
  co_await run(std::move(work));
  co_return result.get();
}

template <class Call>
auto blocking(const RunBlocking& run, Call call) {
  if (run) return call_elsewhere(run, std::move(call));
  return call_here(std::move(call));
}

struct OpenFile {
  size_t read(uint64_t offset, std::span<std::byte> into) const {
    if (!is_direct) return read_as_given(offset, into);
    struct alignas(kPageBytes) Page {
      std::array<std::byte, kPageBytes> bytes;
    };
    const size_t before = offset % kPageBytes;
    std::vector<Page> pages((before + into.size() + kPageBytes - 1) / kPageBytes);
    const std::span<std::byte> aligned = std::as_writable_bytes(std::span(pages));
    const size_t end =
        std::clamp(read_as_given(offset - before, aligned), before, before + into.size());
    std::ranges::copy(aligned.first(end).subspan(before), into.data());
    return end - before;
  }

  size_t read_as_given(uint64_t offset, std::span<std::byte> into) const {
    size_t done = 0;
    // A direct read ends within a page only at the file's end.
    while (done < into.size() && (!is_direct || done % kPageBytes == 0)) {
      const ssize_t count = pread(descriptor.get(), into.data() + done, into.size() - done,
                                  static_cast<off_t>(offset + done));
      if (count == 0) break;
      if (count < 0 && errno != EINTR) throw_errno("read", path);
      done += std::max<ssize_t>(count, 0);
    }
    return done;
  }

  void write(uint64_t offset, std::span<const std::byte> bytes) const {
    for (size_t done = 0; done < bytes.size();) {
      const ssize_t count = pwrite(descriptor.get(), bytes.data() + done, bytes.size() - done,
                                   static_cast<off_t>(offset + done));
      if (count < 0 && errno != EINTR) throw_errno("write", path);
      done += std::max<ssize_t>(count, 0);
    }
    // Only a hint. Without it the disk would be idle until the sync.
    sync_file_range(descriptor.get(), static_cast<off_t>(offset), std::ssize(bytes),
                    SYNC_FILE_RANGE_WRITE);
  }

  void sync() const {
    if (fsync(descriptor.get()) != 0) throw_errno("sync", path);
    sync_folder(path.parent_path());
  }

  /// Either call alone would not do: mapped pages stay, and some file systems lack O_DIRECT.
  void bypass_cache() {
    forget_cached_pages(descriptor.get());
    is_direct = try_direct_io(descriptor.get());
  }

  fs::path path;
  Descriptor descriptor;
  bool is_direct = false;
};

class PosixFile final : public SharedFile {
 public:
  PosixFile(OpenFile file, RunBlocking run)
      : file_(std::make_shared<OpenFile>(std::move(file))), run_(std::move(run)) {
    struct stat status {};
    if (fstat(file_->descriptor.get(), &status) != 0) throw_errno("examine", file_->path);
    bytes_ = status.st_size;
  }

  uint64_t bytes() const override { return bytes_; }
  Task<size_t> read(uint64_t offset, Buffer into) override {
    return blocking(run_, [file = file_, offset, into] { return file->read(offset, into.span()); });
  }
  Task<> write(uint64_t offset, Buffer bytes) override {
    return blocking(run_, [file = file_, offset, bytes] { file->write(offset, bytes.span()); });
  }
  Task<> sync() override {
    return blocking(run_, [file = file_] { file->sync(); });
  }

 private:
  std::shared_ptr<const OpenFile> file_;
  RunBlocking run_;
  uint64_t bytes_ = 0;
};

/// NFS has hard links but no exclusive rename, and some other file systems have it the other way.
bool rename_exclusively(const fs::path& from, const fs::path& to) {
  if (renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) return true;
  if (errno == EEXIST) return false;
  if (errno != EINVAL && errno != ENOSYS && errno != EOPNOTSUPP) throw_errno("make", to);
  if (link(from.c_str(), to.c_str()) != 0) {
    if (errno != EEXIST) throw_errno("make", to);
    // An NFS client that had to repeat its request is told that its own link is in the way.
    if (!fs::equivalent(from, to)) return false;
  }
  unlink(from.c_str());
  return true;
}

class PosixFolder final : public SharedFolder {
 public:
  PosixFolder(fs::path path, RunBlocking run) : path_(std::move(path)), run_(std::move(run)) {}

  std::string path() const override { return path_; }

  Task<std::vector<std::string>> list() override {
    return blocking(run_, [path = path_] {
      std::vector<std::string> names;
      std::error_code error;
      for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
        names.push_back(entry->path().filename());
      }
      if (error) throw std::system_error(error, "can't list " + path.string());
      return names;
    });
  }

  Task<std::unique_ptr<SharedFile>> open(std::string name, Caching caching) override {
    return open_with(name, O_RDONLY, caching);
  }
  Task<std::unique_ptr<SharedFile>> create(std::string name) override {
    return open_with(name, O_WRONLY | O_CREAT | O_EXCL, Caching::allowed);
  }

  Task<bool> rename_if_free(std::string from, std::string to) override {
    return blocking(run_, [path = path_, from, to] {
      if (!rename_exclusively(path / from, path / to)) return false;
      sync_folder(path);
      return true;
    });
  }

  Task<> remove(std::vector<std::string> names) override {
    return blocking(run_, [path = path_, names = std::move(names)] {
      for (const std::string& name : names) {
        const fs::path file = path / name;
        if (unlink(file.c_str()) != 0 && errno != ENOENT) throw_errno("remove", file);
      }
      sync_folder(path);
    });
  }

 private:
  Task<std::unique_ptr<SharedFile>> open_with(const std::string& name, int flags, Caching caching) {
    return blocking(run_, [path = path_ / name, flags, caching, run = run_] {
      Descriptor file(::open(path.c_str(), flags | O_CLOEXEC | O_NONBLOCK, 0600));
      std::unique_ptr<SharedFile> opened;
      if (file) {
        OpenFile open_file{path, std::move(file)};
        if (caching == Caching::bypassed) open_file.bypass_cache();
        opened = std::make_unique<PosixFile>(std::move(open_file), run);
      } else if (errno != ENOENT || flags != O_RDONLY) {
        throw_errno(flags == O_RDONLY ? "open" : "make", path);
      }
      return opened;
    });
  }

  fs::path path_;
  RunBlocking run_;
};

}  // namespace

std::unique_ptr<SharedFolder> posix_folder(fs::path path, RunBlocking run) {
  return std::make_unique<PosixFolder>(std::move(path), std::move(run));
}

}  // namespace epocharray
