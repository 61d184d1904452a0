#include "checkpoint/format/heads.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/hash.h"
#include "checkpoint/format/descent.h"
#include "checkpoint/format/names.h"
#include "epocharray/errors.hpp"

namespace epocharray::checkpoint {
namespace {

constexpr size_t kMaxHeadBytes = 1 << 20;
/// The disks of a store that is no longer listed are refused as outdated.
constexpr size_t kMaxGivenUp = 64;

std::string with_checksum(std::string_view lines) {
  return fmt::format("{}checksum {:08x}\n", lines, checksum(std::as_bytes(std::span(lines))));
}

std::string on_one_line(std::string text) {
  std::ranges::replace(text, '\n', ' ');
  return text;
}

std::string lines_of_going_back(const Head& head) {
  if (head.given_up.empty()) return "";
  const std::string stores = fmt::format("given-up {:016x}\n", fmt::join(head.given_up, " "));
  if (!head.is_going_back()) return stores;
  return fmt::format("{}given-up-to-epoch {}\nsurvivors {}\nsurviving-workers {}\n", stores,
                     head.loss.last_epoch, fmt::join(head.loss.survivors, " "), head.loss.workers);
}

std::string encode(const Head& head) {
  return with_checksum(
      fmt::format("head {}\nstate {}\nstore {:016x}\nepoch {}\ncheckpoint {}\nrun {}\ncommand {}\n"
                  "digest {:016x}\nbegan-anew {:d}\nlaunch {:016x}\nholder {}\nallocation {}\n{}",
                  head.number, head.is_open ? "open" : "closed", head.store, head.epoch,
                  head.sequence, on_one_line(head.run.name()), on_one_line(head.run.words()),
                  head.run.resume_digest(), head.began_anew, head.launch, on_one_line(head.holder),
                  on_one_line(head.allocation), lines_of_going_back(head)));
}

/// Nothing if the text is damaged, or is that of another number.
std::optional<Head> decode(const std::string& text, uint64_t number) {
  if (text != with_checksum(text.substr(0, text.rfind("checksum ")))) return std::nullopt;
  std::map<std::string, std::string> values;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    const size_t space = line.find(' ');
    values[line.substr(0, space)] = line.substr(space + 1);
  }
  const auto integer = [&](const char* key, int base) {
    return strtoull(values[key].c_str(), nullptr, base);
  };
  if (integer("head", 10) != number) return std::nullopt;
  Head head{.number = number,
            .is_open = values["state"] != "closed",
            .store = integer("store", 16),
            .epoch = integer("epoch", 10),
            .sequence = integer("checkpoint", 10),
            .began_anew = integer("began-anew", 10) != 0,
            .launch = integer("launch", 16),
            .holder = values["holder"],
            .allocation = values["allocation"]};
  head.run.set_name(values["run"]);
  head.run.set_words(values["command"]);
  head.run.set_resume_digest(integer("digest", 16));
  std::istringstream stores(values["given-up"]), survivors(values["survivors"]);
  for (uint64_t store = 0; stores >> std::hex >> store;) head.given_up.push_back(store);
  for (std::string machine; survivors >> machine;) head.loss.survivors.push_back(machine);
  head.loss.last_epoch = integer("given-up-to-epoch", 10);
  head.loss.workers = integer("surviving-workers", 10);
  return head;
}

Task<std::string> read_text(SharedFile* file) {
  if (file == nullptr) co_return "";
  const Buffer bytes = Buffer::of(std::string(std::min(file->bytes(), kMaxHeadBytes), '\0'));
  const size_t count = co_await file->read(0, bytes);
  co_return std::string(bytes.view().substr(0, count));
}

Task<std::string> write_draft(SharedFolder& folder, std::string text, uint64_t random) {
  const std::vector<std::string> name{head_draft_name(random)};
  std::exception_ptr error;
  try {
    const std::unique_ptr<SharedFile> file = co_await folder.create(name[0]);
    const Buffer bytes = Buffer::of(std::move(text));
    co_await file->write(0, bytes);
    co_await file->sync();
    co_return name[0];
  } catch (const std::system_error&) {
    error = std::current_exception();
  }
  co_await folder.remove(name);
  std::rethrow_exception(error);
}

Task<bool> name_draft(SharedFolder& folder, std::string draft, std::string name) {
  const bool is_named = co_await folder.rename_if_free(draft, name);
  const std::vector<std::string> drafts{draft};
  if (!is_named) co_await folder.remove(drafts);
  co_return is_named;
}

/// Whether an older release may have written this for a first `epocharray checkpoint` of a store on
/// one host. Release 0.2.0, which let no files be shared, gave every checkpoint a run.
bool passes_for_backup(const Manifest& old) {
  return old.sequence() == 1 && old.head() == 0 && old.descent().number() == 0 &&
         (old.run() == 0 || !old.may_be_shared());
}

/// Whether nothing shows that a job has used the folder, as after `epocharray checkpoint`. It then
/// names no store.
Task<bool> is_backup(SharedFolder& folder, const std::vector<std::string>& names) {
  if (std::ranges::any_of(names, is_name_of_mark)) co_return false;
  const std::vector<uint64_t> sequences = co_await list_sequences(folder);
  for (const uint64_t sequence : sequences) {
    std::optional<Manifest> each;
    try {
      each = co_await read_manifest(folder, sequence);
    } catch (const DataUnavailable&) {
      continue;  // No restore passes over a damaged last one.
    }
    if (each && !each->is_backup() && !passes_for_backup(*each)) co_return false;
  }
  co_return true;
}

/// No mark of an older release closes it. A later job on the same store left no trace here before
/// its first checkpoint.
Task<Head> imply_head(SharedFolder& folder, const std::vector<std::string>& names) {
  const SeriesEnd end = co_await read_end(folder);
  Head head{.is_implied = true};
  if (end.last_sound) head.run = run_of(*end.last_sound).command();
  const bool names_no_store = co_await is_backup(folder, names);
  if (names_no_store) co_return head;
  head.number = 1;
  head.is_open = true;
  head.holder = "an older release";
  const std::unique_ptr<SharedFile> note = co_await folder.open(kLatestStoreName);
  const std::string noted = co_await read_text(note.get());
  head.store = strtoull(noted.c_str(), nullptr, 16);
  if (!note && end.last_sound && end.damage.empty()) head.store = end.last_sound->store();
  co_return head;
}

Task<> convert(SharedFolder& folder, Head implied, uint64_t random) {
  const std::vector<uint64_t> sequences = co_await list_sequences(folder);
  if (implied.number == 0 && sequences.empty()) co_return;
  Manifest barrier;
  barrier.add_required_features(kHeadsFeature);
  const std::string first = co_await write_draft(folder, encode_manifest(barrier), random);
  co_await name_draft(folder, first, manifest_name(kBarrierSequence));
  if (implied.number == 0) co_return;
  const std::string second = co_await write_draft(folder, encode(implied), random);
  co_await name_draft(folder, second, head_name(implied.number));
}

}  // namespace

Task<Head> read_last_head(SharedFolder& folder) {
  const std::vector<std::string> names = co_await folder.list();
  const uint64_t number = last_head_among(names);
  if (number == 0) co_return co_await imply_head(folder, names);
  const std::unique_ptr<SharedFile> file =
      co_await folder.open(head_name(number), Caching::bypassed);
  const std::string text = co_await read_text(file.get());
  Head head = decode(text, number)
                  .value_or(Head{.number = number, .is_open = true, .holder = "an unknown job"});
  if (head.is_open || head.sequence == 0) co_return head;
  const std::vector<uint64_t> sequences = co_await list_sequences(folder);
  head.is_open = sequences.empty() || sequences.back() < head.sequence;
  co_return head;
}

Task<Head> read_last_head_if_any(SharedFolder& folder) {
  try {
    co_return co_await read_last_head(folder);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
  }
  co_return Head();
}

bool has_begun_anew(const Head& head, const std::optional<Manifest>& last) {
  return head.began_anew && (!last || last->head() < head.number);
}

Head closed_at(Head open, const Manifest& last) {
  open.is_open = false;
  open.epoch = last.commit().epoch();
  open.sequence = last.sequence();
  open.began_anew = has_begun_anew(open, last);
  return open;
}

Head giving_up(const Head& open, const Manifest& last, uint64_t random) {
  Head head = closed_at(open, last);
  head.store = random | 1;
  head.allocation.clear();
  if (head.given_up.size() == kMaxGivenUp) head.given_up.erase(head.given_up.begin());
  head.given_up.push_back(open.store);
  return head;
}

Task<std::string> draft_head(SharedFolder& folder, Head last, Head next, uint64_t random) {
  if (last.is_implied) co_await convert(folder, last, random);
  next.number = last.number + 1;
  if (next.given_up.empty()) next.given_up = last.given_up;
  co_return co_await write_draft(folder, encode(next), random);
}

Task<bool> add_head(SharedFolder& folder, const Head& last, std::string draft) {
  return name_draft(folder, std::move(draft), head_name(last.number + 1));
}

bool is_live(const Head& head, const std::optional<Manifest>& last, const Manifest& store) {
  if (head.has_given_up(store.store()) || (last && !descends_from(store, *last))) return false;
  if (head.store == store.store()) return true;
  // Another store has stopped at the very commit that this one has, or there has been none.
  return !head.is_open && (head.store == 0 || (last && descends_from(*last, store)));
}

Task<> check_is_live(SharedFolder& recorded, const Head& head, const Manifest& store) {
  if (head.number == 0) throw UsageError(why_folder_is_gone(recorded.path()));
  const SeriesEnd end = co_await read_end(recorded);
  if (!is_live(head, end.last_sound, store)) throw UsageError(why_outdated(recorded.path(), head));
}

Task<> check_older_store_is_live(SharedFolder& named, const Manifest& store) {
  const Head head = co_await read_last_head_if_any(named);
  if (head.number != 0) co_await check_is_live(named, head, store);
}

std::string why_head_is_open(const std::string& folder, const Head& head) {
  return fmt::format(
      "head {1} of {0} is open: the job of {2} may still be running on another store, or have "
      "saved more there than the checkpoints have. Nothing was changed. Start the job on that "
      "store. Or, if you are sure that the job is dead, give up what only that store has: add "
      "--abandon-store {1}",
      folder, head.number, head.holder);
}

std::string why_outdated(const std::string& folder, const Head& head) {
  return fmt::format(
      "this store is outdated: its run has gone on without it, by head {1} of {0}, which {2} has "
      "made. Nothing was changed. Use that store, or the checkpoints in {0}. To use this store as "
      "it is, and apart from that run, give its next job --checkpoint none",
      folder, head.number, head.holder);
}

std::string why_folder_is_gone(const std::string& folder) {
  return fmt::format(
      "this store's run keeps its checkpoints in {}, which is missing or has been emptied, so the "
      "store may be outdated. Nothing was changed. If that folder has moved, name it with "
      "--checkpoint. If it is gone for good, give the store's next job --checkpoint none",
      folder);
}

}  // namespace epocharray::checkpoint
