#include "checkpoint/format/series.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "checkpoint/format/names.h"
#include "epocharray/errors.hpp"

namespace epocharray::checkpoint {
namespace {

std::vector<uint64_t> sequences_in(const std::vector<std::string>& names) {
  std::vector<uint64_t> sequences;
  for (const std::string& name : names) {
    const auto parsed = parse_name(name);
    if (parsed && parsed->kind == FileKind::manifest) sequences.push_back(parsed->sequence);
  }
  std::ranges::sort(sequences);
  return sequences;
}

/// The files of all kinds whose number is `sequence` or a later one.
Task<std::set<std::string>> list_from(SharedFolder& folder, uint64_t sequence) {
  const std::vector<std::string> all = co_await folder.list();
  std::set<std::string> names;
  for (const std::string& name : all) {
    const auto parsed = parse_name(name);
    if (parsed && parsed->sequence >= sequence) names.insert(name);
  }
  co_return names;
}

/// A manifest, or why it can't be read. It has neither if it has been pruned.
struct Reading {
  std::optional<Manifest> manifest;
  std::optional<Error> error;
};

Task<Reading> try_to_read(SharedFolder& folder, uint64_t sequence) {
  Reading reading;
  try {
    reading.manifest = co_await read_manifest(folder, sequence);
  } catch (const Error& error) {
    reading.error = error;
  }
  co_return reading;
}

/// Nothing if a checkpoint was pruned meanwhile, since a later one may then have come.
Task<std::optional<Manifest>> search(SharedFolder& folder, std::vector<uint64_t> sequences,
                                     std::optional<uint64_t> epoch) {
  std::optional<Error> trouble;
  std::set<uint64_t> epochs;
  for (; !sequences.empty(); sequences.pop_back()) {
    Reading reading = co_await try_to_read(folder, sequences.back());
    if (!reading.manifest && !reading.error) co_return std::nullopt;
    if (!trouble) trouble = reading.error;
    if (!reading.manifest) continue;
    const uint64_t found = shown_epoch(*reading.manifest);
    if (epoch ? found == *epoch : !trouble) co_return std::move(reading.manifest);
    epochs.insert(found);
  }
  std::string message =
      fmt::format("there is no checkpoint{} in {}",
                  epoch ? fmt::format(" of epoch {}", *epoch) : "", folder.path());
  if (trouble) message = trouble->what();
  if (!epochs.empty()) {
    message += fmt::format(". These epochs can be read, as {}@EPOCH: {}", folder.path(),
                           fmt::join(epochs, ", "));
  }
  throw_error(trouble ? trouble->kind() : ErrorKind::usage, message);
}

/// For a search that begins again. Throws if the folder is as it was the time before.
Task<> list_again(SharedFolder& folder, std::vector<uint64_t>& sequences) {
  std::vector<uint64_t> now = co_await list_sequences(folder);
  if (now == sequences) {
    throw DataUnavailable(fmt::format("{} lists a checkpoint that is not there", folder.path()));
  }
  sequences = std::move(now);
}

[[noreturn]] void throw_overtaken(const SharedFolder& folder) {
  throw UsageError(fmt::format(
      "another job has written to {} meanwhile. Give each job a folder of its own", folder.path()));
}

/// What pruning has learned from the manifests.
struct Needs {
  std::vector<std::string> surplus_manifests;
  std::set<std::string> files;
  /// A manifest that can't be read may name any file up to its own number.
  uint64_t last_unreadable = 0;
};

Task<Needs> find_needs(SharedFolder& folder, std::vector<uint64_t> sequences, uint64_t run,
                       size_t keep) {
  Needs needs;
  for (size_t own = 0; !sequences.empty(); sequences.pop_back()) {
    const Reading reading = co_await try_to_read(folder, sequences.back());
    if (!reading.manifest) {
      needs.last_unreadable = std::max(needs.last_unreadable, sequences.back());
    } else if (run != 0 && reading.manifest->run() == run && ++own > keep) {
      needs.surplus_manifests.push_back(manifest_name(sequences.back()));
    } else {
      for (const DataFile& file : reading.manifest->files()) {
        needs.files.insert(data_file_name(file.name()));
      }
    }
  }
  co_return needs;
}

/// Ends the attempts that are chosen, and removes their files but those that are `spared`.
Task<> end_attempts(SharedFolder& folder, uint64_t next_sequence, std::set<std::string> spared,
                    std::function<bool(uint64_t)> is_chosen) {
  const std::set<std::string> before = co_await list_from(folder, next_sequence);
  std::set<std::string> drafts;
  std::vector<std::string> data_files;
  for (const std::string& name : before) {
    const ParsedName parsed = parse_name(name).value();
    if (parsed.kind == FileKind::manifest) co_return;
    if (!is_chosen(parsed.attempt)) continue;
    drafts.insert(draft_name(parsed.sequence, parsed.attempt));  // The listing may have missed it.
    if (parsed.kind == FileKind::data && !spared.contains(name)) data_files.push_back(name);
  }
  if (drafts.empty()) co_return;
  Task<> ending = folder.remove({drafts.begin(), drafts.end()});
  co_await ending;
  // None of these attempts can publish any more. But one may just have done so, and another attempt
  // may have taken their files. A listing can miss a draft that becomes a manifest meanwhile.
  const auto needs_none = [&](const std::string& name) {
    return parse_name(name).value().kind == FileKind::data || spared.contains(name);
  };
  for (int listing = 0; listing < 2; ++listing) {
    const std::set<std::string> after = co_await list_from(folder, next_sequence);
    if (!std::ranges::all_of(after, needs_none)) co_return;
  }
  co_await folder.remove(data_files);
}

}  // namespace

Task<std::vector<uint64_t>> list_sequences(SharedFolder& folder) {
  const std::vector<std::string> names = co_await folder.list();
  co_return sequences_in(names);
}

Task<std::optional<Manifest>> read_manifest(SharedFolder& folder, uint64_t sequence) {
  const std::string name = manifest_name(sequence);
  const std::string path = folder.path() + "/" + name;
  const std::unique_ptr<SharedFile> file = co_await folder.open(name, Caching::bypassed);
  if (!file) co_return std::nullopt;
  if (file->bytes() > INT_MAX) throw DataUnavailable(path + " is damaged: it is too long");
  const Buffer bytes = Buffer::of(std::string(file->bytes(), '\0'));
  const size_t count = co_await file->read(0, bytes);
  Manifest manifest = decode_manifest(bytes.view().substr(0, count), path);
  if (manifest.sequence() != sequence) {
    throw DataUnavailable(
        fmt::format("{} was renamed: it must be {}", path, manifest_name(manifest.sequence())));
  }
  co_return manifest;
}

Task<SeriesEnd> read_end(SharedFolder& folder) {
  std::vector<uint64_t> sequences = co_await list_sequences(folder);
  SeriesEnd end;
  for (size_t left = sequences.size(); left > 0 && !end.last_sound;) {
    --left;
    Reading reading = co_await try_to_read(folder, sequences[left]);
    if (reading.manifest) {
      end.last_sound = std::move(reading.manifest);
    } else if (!reading.error) {
      co_await list_again(folder, sequences);
      left = sequences.size();
      end.damage.clear();
    } else if (reading.error->kind() != ErrorKind::data_unavailable) {
      throw_error(reading.error->kind(), reading.error->what());
    } else if (end.damage.empty()) {
      end.damage = reading.error->what();
    }
  }
  if (!sequences.empty()) end.next_sequence = sequences.back() + 1;
  co_return end;
}

Task<std::optional<Manifest>> read_last(SharedFolder& folder) {
  SeriesEnd end = co_await read_end(folder);
  if (end.damage.empty()) co_return std::move(end.last_sound);
  throw DataUnavailable(fmt::format(
      "{}. To go on without it, move it away. {}", end.damage,
      end.last_sound ? fmt::format("The last sound one has epoch {}", shown_epoch(*end.last_sound))
                     : "The folder has no sound one"));
}

Task<Manifest> find_manifest(SharedFolder& folder, std::optional<uint64_t> epoch,
                             std::optional<uint64_t> sequence) {
  if (sequence) {
    std::optional<Manifest> manifest = co_await read_manifest(folder, *sequence);
    if (manifest && shown_epoch(*manifest) == epoch) co_return std::move(*manifest);
    throw UsageError(fmt::format("there is no {} of epoch {} in {}", manifest_name(*sequence),
                                 epoch.value_or(0), folder.path()));
  }
  std::vector<uint64_t> sequences = co_await list_sequences(folder);
  while (true) {
    std::optional<Manifest> manifest = co_await search(folder, sequences, epoch);
    if (manifest) co_return std::move(*manifest);
    co_await list_again(folder, sequences);
  }
}

Task<Draft> begin_attempt(SharedFolder& folder, uint64_t sequence, uint64_t attempt) {
  Draft draft{draft_name(sequence, attempt)};
  draft.file = co_await folder.create(draft.name);
  co_return draft;
}

// Pruning frees a number, which a writer that was paused for long must not take. So the draft is
// made before the check that the number is new, and pruning removes drafts before manifests.
Task<> publish(SharedFolder& folder, const Manifest& manifest, Draft& draft) {
  const Buffer bytes = Buffer::of(encode_manifest(manifest));
  decode_manifest(bytes.view(), "the new checkpoint");  // Never publish what no reader would take.
  {
    const std::unique_ptr<SharedFile> file = std::move(draft.file);
    co_await file->write(0, bytes);
    co_await file->sync();
  }
  std::vector<std::string> names = co_await folder.list();
  const std::vector<uint64_t> sequences = sequences_in(names);
  if (!sequences.empty() && sequences.back() >= manifest.sequence()) throw_overtaken(folder);
  if (last_head_among(names) > manifest.head()) throw_overtaken(folder);
  std::ranges::sort(names);
  std::vector<std::string> needed{draft.name};
  for (const DataFile& file : manifest.files()) needed.push_back(data_file_name(file.name()));
  for (const std::string& name : needed) {
    if (std::ranges::binary_search(names, name)) continue;
    throw DataUnavailable(
        fmt::format("{}/{} is missing: it was removed, or not all hosts share that folder",
                    folder.path(), name));
  }
  const bool is_published =
      co_await folder.rename_if_free(draft.name, manifest_name(manifest.sequence()));
  if (!is_published) throw_overtaken(folder);
}

Task<> remove_unpublished(SharedFolder& folder, uint64_t next_sequence,
                          std::optional<uint64_t> attempt) {
  return end_attempts(folder, next_sequence, {},
                      [attempt](uint64_t each) { return each == attempt.value_or(each); });
}

Task<> remove_other_attempts(SharedFolder& folder, FileName own, std::set<std::string> taken) {
  taken.insert(draft_name(own.sequence(), own.attempt()));
  return end_attempts(folder, own.sequence(), std::move(taken),
                      [attempt = own.attempt()](uint64_t each) { return each != attempt; });
}

Task<> prune(SharedFolder& folder, uint64_t run, size_t keep) {
  EA_CHECK(keep > 0);
  const std::vector<uint64_t> sequences = co_await list_sequences(folder);
  if (sequences.empty()) co_return;
  const Needs needs = co_await find_needs(folder, sequences, run, keep);
  // Only a listing that began after the manifests were there is sure to have the older drafts.
  const std::vector<std::string> names = co_await folder.list();
  std::vector<std::string> drafts;
  std::vector<std::string> data_files;
  for (const std::string& name : names) {
    const auto parsed = parse_name(name);
    if (!parsed || parsed->sequence > sequences.back()) continue;
    if (parsed->kind == FileKind::draft) drafts.push_back(name);
    const bool is_needed = parsed->sequence <= needs.last_unreadable || needs.files.contains(name);
    if (parsed->kind == FileKind::data && !is_needed) data_files.push_back(name);
  }
  co_await folder.remove(drafts);
  co_await folder.remove(needs.surplus_manifests);
  co_await folder.remove(data_files);
}

}  // namespace epocharray::checkpoint
