#include "ledger/backends/ledger_folder.h"

#include <fmt/format.h>
#include <unistd.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>

#include <algorithm>
#include <cinttypes>
#include <future>

#include "base/files.h"
#include "base/hash.h"
#include "ledger/backends/calls.h"
#include "platform/loop/thread_pool.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHead = "head";
constexpr std::string_view kRecord = "record";
constexpr std::string_view kFormat = "epocharray ledger 1";
/// A listing can miss a head that is being renamed, but not this often in a row.
constexpr int kMaxTries = 1000;

std::string header_for(std::string_view bytes) {
  return fmt::format("{} {:08x}\n", kFormat, checksum(std::as_bytes(std::span(bytes))));
}

std::string sealed(std::string_view bytes) { return header_for(bytes).append(bytes); }

std::optional<std::string> unsealed(std::string_view file) {
  const std::string_view bytes = file.substr(file.find('\n') + 1);
  if (file.substr(0, file.size() - bytes.size()) != header_for(bytes)) return std::nullopt;
  return std::string(bytes);
}

/// The result has no slash, and no dot, which would mark a temporary file.
std::string file_name_for(std::string_view name) {
  std::string escaped = "@";
  for (const unsigned char c : name) {
    escaped += std::isalnum(c) || c == '-' ? std::string(1, char(c)) : fmt::format("%{:02x}", c);
  }
  return escaped;
}

namespace asio = boost::asio;
using namespace std::chrono_literals;

constexpr Duration kTimeout = 5s;
/// There are several, so that a read, which a lease may be waiting for, can pass a slow swap.
constexpr int kThreads = 2;
/// Reached only if the disk hangs.
constexpr int kMaxQueued = 256;

class EmbeddedLedger final : public Ledger {
 public:
  EmbeddedLedger(RealLoop& loop, const std::filesystem::path& folder)
      : loop_(loop), folder_(folder) {}

  void read(Version known, std::function<void(Reading)> done) override {
    calls_.start(run(threads_.executor(), [this, known] { return folder_.read(known); }),
                 std::move(done));
  }

  void swap(Version expected, std::string record, std::function<void(Swap)> done) override {
    auto work = [this, expected, record = std::move(record), nonce = loop_.random(),
                 ahead = std::exchange(ahead_, nullptr)] {
      const bool is_written = ahead && ahead->expected == expected && ahead->record == record &&
                              ahead->is_written.get_future().get();
      Swap swap = is_written ? folder_.move_head(expected, ahead->nonce)
                             : folder_.swap(expected, record, nonce);
      if (swap.won) asio::post(threads_.executor(), [this] { tidy(); });
      return swap;
    };
    calls_.start(run(threads_.executor(), std::move(work)), std::move(done));
  }

  /// Leaves the swap one of its three fsyncs.
  void expect_swap(Version expected, const std::string& record) override {
    ahead_ = std::make_shared<WrittenAhead>(WrittenAhead{expected, record, loop_.random()});
    asio::post(threads_.executor(), [this, ahead = ahead_] {
      try {
        folder_.write_record(ahead->expected, ahead->record, ahead->nonce);
        ahead->is_written.set_value(true);
      } catch (const std::exception&) {
        ahead->is_written.set_value(false);  // The swap tries again, and reports the error.
      }
    });
  }

  void post(std::string name, std::string value, std::function<void(std::string)> done) override {
    auto work = [this, name = std::move(name), value = std::move(value)] {
      folder_.post(name, value);
      return Registrations();
    };
    calls_.start<Registrations>(
        run(in_order_, std::move(work)),
        [done = std::move(done)](const Registrations& result) { done(result.error); });
  }

  void registrations(std::function<void(Registrations)> done) override {
    calls_.start(
        run(in_order_, [this] { return Registrations{.values = folder_.registrations()}; }),
        std::move(done));
  }

  void fault_tolerance(int /*machines*/, std::function<void(Tolerance)> done) override {
    calls_.start(outside_every_machine(), std::move(done));
  }

 private:
  struct WrittenAhead {
    Version expected = 0;
    std::string record;
    uint64_t nonce = 0;
    std::promise<bool> is_written;
  };

  static Task<Tolerance> outside_every_machine() { co_return Tolerance::enough; }

  /// Runs `work` on a thread. Its exception, or a timeout, becomes the result's error.
  template <class Executor, class Work, class Result = std::invoke_result_t<Work>>
  Task<Result> run(Executor executor, Work work) {
    Future<Result> result(loop_);
    if (queued_ < kMaxQueued) {
      ++queued_;
      asio::post(executor, [this, work = std::move(work), deliver = result.callback()]() mutable {
        Result value = catching<Result>(work);
        --queued_;
        hand_to_loop(loop_, std::move(deliver), std::move(value));
      });
    }
    const auto timeout = loop_.after(kTimeout, [deliver = result.callback()] {
      deliver(Result{.error = "the ledger's disk does not answer"});
    });
    co_return co_await result.get();
  }

  template <class Result, class Work>
  static Result catching(Work& work) {
    try {
      return work();
    } catch (const std::exception& error) {
      return {.error = error.what()};
    }
  }

  void tidy() {
    try {
      folder_.tidy();
    } catch (const std::system_error&) {
      // These files are removed after the next swap.
    }
  }

  RealLoop& loop_;
  LedgerFolder folder_;
  std::shared_ptr<WrittenAhead> ahead_;
  std::atomic<int> queued_ = 0;
  ThreadPool threads_{kThreads};
  asio::strand<ThreadPool::Executor> in_order_{threads_.executor()};
  Calls calls_{loop_};
};

}  // namespace

LedgerFolder::LedgerFolder(const fs::path& folder)
    : records_(folder / "record"), registrations_(folder / "notices") {}

Ledger::Reading LedgerFolder::read(Ledger::Version known) {
  for (int tries = 0; tries < kMaxTries; ++tries) {
    const Name head = find_head();
    if (head.version == known || head.version == 0) return {.version = head.version};
    const fs::path path = path_of(kRecord, head);
    const std::optional<std::string> file = read_file(path);
    if (!file) continue;  // It has been replaced, and tidied away, since.
    std::optional<std::string> record = unsealed(*file);
    if (!record) {
      throw std::runtime_error(
          fmt::format("{} is damaged, or of an unknown format", path.string()));
    }
    return {.version = head.version, .record = std::move(*record)};
  }
  throw std::runtime_error(fmt::format("the record in {} is missing", records_.string()));
}

Ledger::Swap LedgerFolder::swap(Ledger::Version expected, std::string_view record, uint64_t nonce) {
  if (find_head().version != expected) return {};
  write_record(expected, record, nonce);
  return move_head(expected, nonce);
}

void LedgerFolder::write_record(Ledger::Version expected, std::string_view record,
                                uint64_t nonce) const {
  write_file(path_of(kRecord, {expected + 1, nonce}), sealed(record), Durability::synced);
  sync_folder(records_);  // The record's name must be durable before a head can point at it.
}

Ledger::Swap LedgerFolder::move_head(Ledger::Version expected, uint64_t nonce) {
  const Name old_head = find_head();
  if (old_head.version != expected) return {};
  const Name head{expected + 1, nonce};
  if (rename(path_of(kHead, old_head).c_str(), path_of(kHead, head).c_str()) != 0) {
    if (errno != ENOENT) throw_errno("rename", path_of(kHead, old_head));
    // NFS also reports this for a rename that succeeded, if it had to send the request twice. So
    // only the head can tell who won, and the new record is left for `tidy`.
    if (find_head() != head) return {};
  }
  sync_folder(records_);
  remember(head);
  return {.won = true, .version = head.version};
}

void LedgerFolder::tidy() {
  const std::optional<Name> head = last_head();
  if (!head) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(records_)) {
    const std::optional<Name> name = parse(entry, kRecord);
    if (name && name->version <= head->version && name != head) unlink(entry.path().c_str());
  }
}

void LedgerFolder::erase() const {
  erase_folder(registrations_);
  erase_folder(records_);
}

void LedgerFolder::post(std::string_view name, std::string_view value) {
  make_private_folder(registrations_);
  replace_file(registrations_ / file_name_for(name), sealed(value), Durability::cached);
}

std::vector<std::string> LedgerFolder::registrations() const {
  if (!fs::exists(registrations_)) return {};
  std::vector<fs::path> files(fs::directory_iterator(registrations_), {});
  // A listing may show a name twice if its file is replaced meanwhile.
  std::ranges::sort(files, {}, &fs::path::native);
  files.erase(std::unique(files.begin(), files.end()), files.end());
  std::vector<std::string> values;
  for (const fs::path& file : files) {
    if (file.has_extension()) continue;
    // A registration that a power loss has torn is as good as one that it has erased.
    if (auto value = unsealed(read_file(file).value_or(""))) values.push_back(std::move(*value));
  }
  return values;
}

std::optional<LedgerFolder::Name> LedgerFolder::parse(const fs::path& file, std::string_view kind) {
  const std::string text = file.filename();
  Name name;
  if (!text.starts_with(kind) ||
      sscanf(&text[kind.size()], "-%" SCNu64 "-%" SCNx64, &name.version, &name.nonce) != 2) {
    return std::nullopt;
  }
  return name;
}

fs::path LedgerFolder::path_of(std::string_view kind, Name name) const {
  return records_ / fmt::format("{}-{}-{:x}", kind, name.version, name.nonce);
}

void LedgerFolder::create() const {
  // The first head arrives inside its folder. A rename can't replace a folder that has files, so
  // this succeeds only once.
  make_private_folder(records_.parent_path());
  std::string temporary = records_.string() + ".XXXXXX";
  if (mkdtemp(temporary.data()) == nullptr) throw_errno("make the folder", temporary);
  write_file(temporary / path_of(kHead, {}).filename(), "", Durability::synced);
  sync_folder(temporary);
  if (rename(temporary.c_str(), records_.c_str()) != 0) fs::remove_all(temporary);
}

LedgerFolder::Name LedgerFolder::find_head() {
  // The usual case costs one system call, however many workers poll.
  const std::optional<Name> last = last_head();
  if (last && fs::exists(path_of(kHead, *last))) return *last;

  if (!last && !fs::exists(records_)) create();
  for (int tries = 0; tries < kMaxTries; ++tries) {
    for (const fs::directory_entry& entry : fs::directory_iterator(records_)) {
      const std::optional<Name> head = parse(entry, kHead);
      if (!head) continue;
      if (last && head->version <= last->version && head != last) {
        throw std::runtime_error(
            fmt::format("{} was replaced by an older copy, or by another", records_.string()));
      }
      // Its writer may have paused before making it durable, and our caller is about to act on it.
      sync_folder(records_);
      if (head->version == 0) sync_folder(records_.parent_path());
      remember(*head);
      return *head;
    }
  }
  throw std::runtime_error(fmt::format("{} has lost its head file", records_.string()));
}

std::optional<LedgerFolder::Name> LedgerFolder::last_head() const {
  const std::lock_guard lock(mutex_);
  return last_head_;
}

void LedgerFolder::remember(Name head) {
  const std::lock_guard lock(mutex_);
  last_head_ = head;
}

std::unique_ptr<Ledger> open_embedded_ledger(RealLoop& loop, const std::filesystem::path& folder) {
  return std::make_unique<EmbeddedLedger>(loop, folder);
}

}  // namespace epocharray
