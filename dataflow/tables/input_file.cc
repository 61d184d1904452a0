#include "dataflow/tables/input_file.h"

#include <fcntl.h>
#include <isa-l/igzip_lib.h>

#include <algorithm>
#include <cstring>

#include "dataflow/passes/integers.h"
#include "epocharray/errors.hpp"

namespace epocharray::dataflow {
namespace {

constexpr std::uint64_t kInputBytes = 64 << 10;
constexpr std::uint64_t kBlockBytes = 256 << 10;
/// Readers of text read a little beyond the end of a chunk, and then go back to the start of the
/// next. So a cursor keeps this much of what it has already inflated.
constexpr std::uint64_t kKeptBytes = 64 << 10;
/// Each saved state takes 85 KiB.
constexpr std::uint64_t kMostStates = 64;
constexpr std::uint64_t kLeastIntervalBlocks = 8;

bool is_gzipped(const std::string& path) {
  if (without_gz(path) != path) return true;
  const File file(path, O_RDONLY);
  std::string start(std::min<std::uint64_t>(kGzipMagic.size(), file.size()), '\0');
  file.read(0, std::as_writable_bytes(std::span(start)));
  return start == kGzipMagic;
}

}  // namespace

/// ISA-L keeps its window inside its struct, so inflating can go on from a copy of the struct.
struct GzipReader::State {
  inflate_state inflater;
  std::uint64_t consumed = 0;  ///< Of the file.
  std::uint64_t produced = 0;

  State() { start_member(); }
  void start_member() {
    isal_inflate_init(&inflater);
    inflater.crc_flag = ISAL_GZIP;
  }
};

class GzipReader::Cursor {
 public:
  Cursor(const File& file, const State& state) : file_(file), state_(state) {}

  const State& state() const { return state_; }
  /// The cursor holds the inflated bytes from this offset to `state().produced`.
  std::uint64_t first() const { return state_.produced - held_.size(); }
  std::span<const std::uint8_t> from(std::uint64_t offset) const {
    return std::span(held_).subspan(offset - first());
  }

  /// Inflates one more block, which is short only at the end. False if there is none.
  bool advance() {
    held_.erase(held_.begin(), held_.end() - std::min<std::int64_t>(kKeptBytes, std::ssize(held_)));
    const std::size_t kept = held_.size();
    held_.resize(kept + kBlockBytes);
    std::span<std::uint8_t> room = std::span(held_).subspan(kept);
    while (!room.empty() && inflate_some(room)) {
    }
    held_.resize(held_.size() - room.size());
    state_.produced += held_.size() - kept;
    return held_.size() > kept;
  }

 private:
  /// Zeros may pad a file. If anything follows them, they are a hole in it.
  bool has_only_padding_left() const {
    std::vector<std::byte> bytes;
    for (std::uint64_t at = state_.consumed; at < file_.size(); at += bytes.size()) {
      bytes.resize(std::min(kInputBytes, file_.size() - at));
      file_.read(at, bytes);
      if (std::ranges::count(bytes, std::byte{0}) != std::ssize(bytes)) return false;
    }
    return true;
  }

  /// Returns false at the end of the file. The file may be several gzip members in a row, as bgzip
  /// and `cat` make them.
  bool inflate_some(std::span<std::uint8_t>& room) {
    inflate_state& inflater = state_.inflater;
    input_.resize(std::min(kInputBytes, file_.size() - state_.consumed));
    file_.read(state_.consumed, std::as_writable_bytes(std::span(input_)));
    if (inflater.block_state == ISAL_BLOCK_FINISH) {
      if (input_.empty() || (input_[0] == 0 && has_only_padding_left())) return false;
      state_.start_member();
    }
    inflater.next_in = input_.data();
    inflater.avail_in = input_.size();
    inflater.next_out = room.data();
    inflater.avail_out = room.size();
    if (isal_inflate(&inflater) != ISAL_DECOMP_OK) {
      throw UsageError(file_.path() +
                       ": it is damaged, or was not made by gzip. If it was not, take .gz off its "
                       "name");
    }
    const bool is_stuck = input_.empty() && inflater.avail_out == room.size();
    if (is_stuck && inflater.block_state != ISAL_BLOCK_FINISH)
      throw UsageError(file_.path() + ": the file is truncated");
    state_.consumed += input_.size() - inflater.avail_in;
    room = room.last(inflater.avail_out);
    return true;
  }

  const File& file_;
  State state_;
  std::vector<std::uint8_t> input_, held_;
};

std::uint64_t GzipReader::inflated_size(const File& file) {
  const auto cursor = std::make_unique<Cursor>(file, *std::make_unique<State>());
  while (cursor->advance()) {
  }
  return cursor->state().produced;
}

GzipReader::GzipReader(const File& file, std::uint64_t inflated_size, int threads)
    : file_(file),
      interval_bytes_(kBlockBytes * std::max(kLeastIntervalBlocks,
                                             ceil_div(inflated_size, kBlockBytes * kMostStates))),
      most_cursors_(threads + 1) {
  saved_.push_back(std::make_unique<State>());
}

GzipReader::~GzipReader() = default;

std::unique_ptr<GzipReader::Cursor> GzipReader::take_cursor(std::uint64_t offset) const {
  const std::lock_guard lock(mutex_);
  const State& saved = *saved_[std::min(offset / interval_bytes_, saved_.size() - 1)];
  auto best = idle_.end();
  std::uint64_t reached = saved.produced;
  for (auto at = idle_.begin(); at != idle_.end(); ++at) {
    if ((*at)->first() > offset || (*at)->state().produced < reached) continue;
    best = at;
    reached = (*at)->state().produced;
  }
  if (best == idle_.end()) return std::make_unique<Cursor>(file_, saved);
  std::unique_ptr<Cursor> taken = std::move(*best);
  idle_.erase(best);
  return taken;
}

void GzipReader::save(const State& state) const {
  const std::lock_guard lock(mutex_);
  if (state.produced == saved_.size() * interval_bytes_)
    saved_.push_back(std::make_unique<State>(state));
}

void GzipReader::read(std::uint64_t offset, std::span<std::byte> into) const {
  std::unique_ptr<Cursor> cursor = take_cursor(offset);
  while (!into.empty()) {
    while (cursor->state().produced <= offset) {
      if (!cursor->advance()) throw UsageError(file_.path() + ": the file is truncated");
      save(cursor->state());
    }
    const std::size_t count = std::min(into.size(), cursor->from(offset).size());
    std::memcpy(into.data(), cursor->from(offset).data(), count);
    into = into.subspan(count);
    offset += count;
  }
  const std::lock_guard lock(mutex_);
  idle_.push_front(std::move(cursor));
  if (idle_.size() > most_cursors_) idle_.pop_back();
}

std::string_view without_gz(std::string_view path) {
  if (path.ends_with(".gz") || path.ends_with(".GZ")) path.remove_suffix(3);
  return path;
}

InputFile::InputFile(const std::string& path, std::optional<std::uint64_t> inflated_size,
                     int threads)
    : file_(path, O_RDONLY), size_(inflated_size.value_or(file_.size())) {
  if (inflated_size) gzip_.emplace(file_, size_, threads);
}

InputFiles::InputFiles(Job& job, const std::vector<std::string>& paths) : threads_(job.threads()) {
  std::vector<std::string> gzipped;
  std::ranges::copy_if(paths, std::back_inserter(gzipped), is_gzipped);
  if (gzipped.empty()) return;
  const Results results = job.phase("inflate " + gzipped[0], [&](Phase& phase) {
    phase.for_each(gzipped.size(), [&](std::uint64_t index) {
      phase.gather("sizes", index, GzipReader::inflated_size(File(gzipped[index], O_RDONLY)));
    });
  });
  const std::vector<std::uint64_t> sizes = results.gathered<std::uint64_t>("sizes");
  for (std::size_t index = 0; index < gzipped.size(); ++index)
    inflated_sizes_[gzipped[index]] = sizes.at(index);
}

std::shared_ptr<const InputFile> InputFiles::open(const std::string& path) const {
  const auto found = inflated_sizes_.find(path);
  return std::make_shared<InputFile>(
      path, found == inflated_sizes_.end() ? std::nullopt : std::optional(found->second), threads_);
}

}  // namespace epocharray::dataflow
