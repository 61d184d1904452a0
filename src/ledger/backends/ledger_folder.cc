#include "ledger/backends/ledger_folder.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cinttypes>

#include "base/files.h"
#include "base/hash.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHead = "head";
constexpr std::string_view kRecord = "record";
constexpr std::string_view kFormat = "epocharray ledger 1";
/// A listing can miss a head that is being renamed, but not this often in a row.
constexpr int kMaxTries = 1000;
/// A page for the notice of each of a hundred workers, and a few records.
constexpr size_t kReserveBytes = 512 << 10;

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

}  // namespace

LedgerFolder::LedgerFolder(const fs::path& folder)
    : records_(folder / "record"), notices_(folder / "notices"), reserve_(folder / "reserve") {}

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
  const Name old_head = find_head();
  if (old_head.version != expected) return {};
  const Name head{expected + 1, nonce};
  write_file(path_of(kRecord, head), sealed(record), Durability::synced);
  sync_folder(records_);  // The record's name must be durable before a head can point at it.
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

void LedgerFolder::keep_reserve() const {
  if (fs::exists(reserve_) || fs::space(records_).available < 4 * kReserveBytes) return;
  replace_file(reserve_, std::string(kReserveBytes, '\0'), Durability::cached);
}

void LedgerFolder::release_reserve() const noexcept { unlink(reserve_.c_str()); }

void LedgerFolder::post(std::string_view name, std::string_view value) {
  make_private_folder(notices_);
  replace_file(notices_ / file_name_for(name), sealed(value), Durability::cached);
}

std::vector<std::string> LedgerFolder::notices() const {
  if (!fs::exists(notices_)) return {};
  std::vector<fs::path> files(fs::directory_iterator(notices_), {});
  // A listing may show a name twice if its file is replaced meanwhile.
  std::ranges::sort(files, {}, &fs::path::native);
  files.erase(std::unique(files.begin(), files.end()), files.end());
  std::vector<std::string> values;
  for (const fs::path& file : files) {
    if (file.has_extension()) continue;
    // A notice that a power loss has torn is as good as one that it has erased.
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

}  // namespace epocharray
