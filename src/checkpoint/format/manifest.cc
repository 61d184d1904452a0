#include "checkpoint/format/manifest.h"

#include <fmt/format.h>
#include <google/protobuf/wire_format_lite.h>

#include <bit>
#include <cstring>

#include "base/check.h"
#include "base/hash.h"
#include "base/settings.h"
#include "checkpoint/format/descent.h"
#include "epocharray/errors.hpp"
#include "rpc/wire/convert.h"

namespace epocharray::checkpoint {
namespace {

static_assert(std::endian::native == std::endian::little);

/// A manifest is this, the version, the record, and the checksum of those three.
constexpr std::string_view kMagic = "epocharray checkpoint\n";
constexpr size_t kWordBytes = sizeof(uint32_t);

using Format = google::protobuf::internal::WireFormatLite;
constexpr uint32_t kSavedPhasesTag =
    Format::MakeTag(wire::Snapshot::kSavedPhasesFieldNumber, Format::WIRETYPE_LENGTH_DELIMITED);

/// A checkpoint shares the files of at most so many earlier ones.
constexpr size_t kMaxSharedSequences = 7;

void append_word(std::string& bytes, uint32_t word) {
  bytes.append(reinterpret_cast<const char*>(&word), sizeof word);
}

uint32_t word_at(std::string_view bytes, size_t offset) {
  uint32_t word = 0;
  std::memcpy(&word, bytes.data() + offset, sizeof word);
  return word;
}

std::vector<Run> runs_in(std::string_view list) {
  std::vector<Run> runs;
  for (RunReader reader(list); reader.peek(); reader.skip_to(reader.peek()->end)) {
    runs.push_back(*reader.peek());
  }
  return runs;
}

/// Throws Malformed.
void check_file(const DataFile& file, const Manifest& manifest, const Catalogue& catalogue) {
  if (file.name().sequence() > manifest.sequence() || file.index_bytes() > file.bytes() ||
      file.extent_count() > file.index_bytes() ||
      has_more_than(file.extents(), file.extent_count())) {
    throw Malformed("entry of a file");
  }
  constexpr uint64_t kArrayExtents = kMaxArrayBlocks / kExtentBlocks;
  for (RunReader runs(file.extents()); runs.peek();) {
    const uint64_t id = runs.peek()->begin / kArrayExtents;
    const uint64_t end = std::min(runs.peek()->end, (id + 1) * kArrayExtents);
    const wire::Array* array = id > UINT32_MAX ? nullptr : catalogue.find(static_cast<ArrayId>(id));
    if (array == nullptr || end > raw(Geometry(*array, manifest.block_bytes()).end_extent())) {
      throw Malformed("list of extents");
    }
    runs.skip_to(end);
  }
}

/// Throws Malformed.
void check(const Manifest& manifest) {
  const uint32_t block_bytes = manifest.block_bytes();
  if (!std::has_single_bit(block_bytes) || block_bytes < kMinBlockBytes ||
      block_bytes > kMaxBlockBytes) {
    throw Malformed("size of a block");
  }
  if (!wire::parse<wire::Snapshot>(SplitSnapshot(manifest.metadata()).rest).map().empty())
    throw Malformed("metadata");
  const Metadata metadata(block_bytes, manifest.metadata());
  for (const DataFile& file : manifest.files()) check_file(file, manifest, metadata.catalogue());
  files_of_extents(manifest);
}

[[noreturn]] void throw_too_new(const std::string& path, const std::string& need) {
  throw UsageError(fmt::format("{} needs a later version of epocharray: it has {}", path, need));
}

/// Narrows the file's extents to those in `unchanged`, and returns how many are left.
uint64_t narrow(DataFile& file, const std::vector<Run>& unchanged) {
  RunWriter kept;
  uint64_t count = 0;
  for (const Run& run : runs_in(file.extents())) {
    for (auto other = std::ranges::upper_bound(unchanged, run.begin, {}, &Run::end);
         other != unchanged.end() && other->begin < run.end; ++other) {
      const Run both{std::max(run.begin, other->begin), std::min(run.end, other->end)};
      kept.add(both);
      count += both.end - both.begin;
    }
  }
  file.set_extents(kept.finish());
  return count;
}

}  // namespace

std::string encode_manifest(const Manifest& manifest) {
  std::string bytes(kMagic);
  append_word(bytes, kFormatVersion);
  const bool fits = manifest.AppendToString(&bytes);
  EA_CHECK(fits);
  append_word(bytes, checksum(std::as_bytes(std::span(bytes))));
  return bytes;
}

Manifest decode_manifest(std::string_view bytes, const std::string& path) {
  const auto damaged = [&](std::string_view why) {
    return DataUnavailable(fmt::format("{} is damaged: {}", path, why));
  };
  if (!bytes.starts_with(kMagic) || bytes.size() < kMagic.size() + 2 * kWordBytes) {
    throw damaged("it does not begin as a checkpoint of epocharray does");
  }
  const std::string_view covered = bytes.substr(0, bytes.size() - kWordBytes);
  if (checksum(std::as_bytes(std::span(covered))) != word_at(bytes, covered.size())) {
    throw damaged("it fails its checksum");
  }
  if (const uint32_t version = word_at(bytes, kMagic.size()); version != kFormatVersion) {
    throw_too_new(path,
                  fmt::format("format {}, and this version reads {}", version, kFormatVersion));
  }
  try {
    auto manifest = wire::parse<Manifest>(covered.substr(kMagic.size() + kWordBytes));
    for (const std::string& feature : manifest.required_features()) {
      if (feature != kHeadsFeature) throw_too_new(path, fmt::format("the feature {:?}", feature));
    }
    check(manifest);
    return manifest;
  } catch (const Malformed& error) {
    throw damaged(error.what());
  }
}

SplitSnapshot::SplitSnapshot(std::string_view snapshot) {
  google::protobuf::io::CodedInputStream fields(reinterpret_cast<const uint8_t*>(snapshot.data()),
                                                int(snapshot.size()));
  for (size_t begin = 0; begin < snapshot.size(); begin = fields.CurrentPosition()) {
    const uint32_t tag = fields.ReadTag();
    uint32_t bytes = 0;
    const bool is_whole = tag == kSavedPhasesTag
                              ? fields.ReadVarint32(&bytes) && fields.Skip(int(bytes))
                              : Format::SkipField(&fields, tag);
    if (!is_whole) throw Malformed("metadata");
    const size_t end = fields.CurrentPosition();
    if (tag == kSavedPhasesTag) saved_phases = snapshot.substr(end - bytes, bytes);
    if (tag != kSavedPhasesTag) rest += snapshot.substr(begin, end - begin);
  }
}

std::string with_saved_phases(std::string rest, std::string_view saved_phases) {
  using Stream = google::protobuf::io::CodedOutputStream;
  constexpr size_t kMaxHeadBytes = 16;
  std::array<uint8_t, kMaxHeadBytes> head{};
  uint8_t* const end = Stream::WriteVarint64ToArray(
      saved_phases.size(), Stream::WriteTagToArray(kSavedPhasesTag, head.data()));
  if (!saved_phases.empty()) rest.append(head.data(), end).append(saved_phases);
  return rest;
}

wire::Run run_of(const Manifest& checkpoint) {
  return Metadata(checkpoint.block_bytes(), SplitSnapshot(checkpoint.metadata()).rest).run();
}

void put_under_head(Manifest& manifest, uint64_t head) {
  manifest.set_head(head);
  manifest.set_is_backup(head == 0);
  if (head != 0) manifest.add_required_features(kHeadsFeature);
}

std::string portable_metadata(const Metadata& metadata) {
  auto snapshot = wire::parse<wire::Snapshot>(metadata.snapshot());
  snapshot.clear_map();
  snapshot.clear_ledger();
  snapshot.clear_same_blocks_as();
  return snapshot.SerializeAsString();
}

std::vector<Run> files_of_extents(const Manifest& manifest) {
  std::vector<Run> runs;
  for (int place = 0; place < manifest.files_size(); ++place) {
    for (const Run& run : runs_in(manifest.files(place).extents())) {
      runs.push_back({run.begin, run.end, static_cast<uint32_t>(place)});
    }
  }
  std::ranges::sort(runs, {}, &Run::begin);
  const auto overlap = [](const Run& one, const Run& next) { return next.begin < one.end; };
  if (std::ranges::adjacent_find(runs, overlap) != runs.end()) throw Malformed("list of files");
  return runs;
}

std::string extents_of(const Manifest& manifest) {
  RunWriter all;
  for (const Run& run : files_of_extents(manifest)) all.add(run);
  return all.finish();
}

void check_descends(const Manifest& next, const Manifest& last, const std::string& folder) {
  const auto refuse = [&](std::string_view why) {
    throw UsageError(
        fmt::format("the last checkpoint in {}, of epoch {}, {}. Choose another folder", folder,
                    shown_epoch(last), why));
  };
  if (descends_from(next, last)) return;
  if (descends_from(last, next))
    refuse(fmt::format("is later than this epoch {}", shown_epoch(next)));
  refuse(last.store() != next.store() ? "is of another store"
                                      : "is of a copy of this store that has gone another way");
}

void share_files(const Manifest& base, std::string_view unchanged, Manifest& next) {
  EA_CHECK(base.sequence() + 1 == next.sequence());
  struct Increment {
    uint64_t live_extents = 0;
    std::vector<DataFile> files;
  };
  std::map<uint64_t, Increment> increments;
  const std::vector<Run> unchanged_runs = runs_in(unchanged);
  for (DataFile file : base.files()) {
    const uint64_t live = narrow(file, unchanged_runs);
    if (live == 0 || 2 * live < file.extent_count()) continue;
    Increment& increment = increments[file.name().sequence()];
    increment.live_extents += live;
    increment.files.push_back(std::move(file));
  }
  const auto live_extents = [](const auto& entry) { return entry.second.live_extents; };
  while (increments.size() > kMaxSharedSequences) {
    increments.erase(std::ranges::min_element(increments, {}, live_extents));
  }
  for (auto& [sequence, increment] : increments) {
    for (DataFile& file : increment.files) *next.add_files() = std::move(file);
  }
}

}  // namespace epocharray::checkpoint
