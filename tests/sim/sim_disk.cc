#include "sim/sim_disk.h"

#include <algorithm>
#include <cstring>
#include <list>
#include <utility>

namespace epocharray::sim {
namespace {

using Kind = DiskRequest::Kind;
constexpr size_t kSectorBytes = 512;

std::shared_ptr<const std::string> page_of(std::string_view bytes) {
  static const auto zeros = std::make_shared<const std::string>();
  static constexpr char kZeroSector[kSectorBytes] = {};
  while (bytes.ends_with(std::string_view(kZeroSector, kSectorBytes))) {
    bytes.remove_suffix(kSectorBytes);
  }
  return bytes.empty() ? zeros : std::make_shared<const std::string>(bytes);
}

std::string whole(const std::shared_ptr<const std::string>& page) {
  std::string bytes = page ? *page : std::string();
  bytes.resize(kPageBytes);
  return bytes;
}

bool is_aligned(const DiskRequest& request) {
  const auto address = reinterpret_cast<uintptr_t>(request.buffer.data());
  return (request.offset | request.bytes | request.buffer.size() | address) % kPageBytes == 0;
}

}  // namespace

/// A request takes effect when it ends, the latest moment that a real disk could choose. That is
/// the worst for a caller who reuses a slot or a buffer too early.
class SimDisk::Attachment final : public Disk {
 public:
  Attachment(SimDisk& disk, Loop& loop) : disk_(disk), loop_(loop) {}
  ~Attachment() override {
    for (const Operation& operation : under_way_) {
      if (operation.file) disk_.interrupt(*operation.file, operation.request);
    }
  }

  void open(std::vector<std::string> names, std::function<void(Opened)> done) override {
    Opened opened;
    files_.clear();
    names_ = names;
    for (const std::string& name : names) {
      files_.push_back(&disk_.files_[name]);
      opened.file_bytes.push_back(files_.back()->visible.size() * kPageBytes);
    }
    schedule(under_way_.insert(under_way_.end(), {.done = [=](auto) { done(opened); }}), latency());
  }

  void set_aside(uint64_t epoch, std::function<void(SetAside)> done) override {
    const auto move = [this, epoch, done = std::move(done)](std::error_code) {
      if (disk_.on_set_aside) disk_.on_set_aside();
      disk_.successors_.clear();
      for (File* file : files_) *file = {.changes_ever = file->changes_ever};
      done({.path = "set-aside/epoch-" + std::to_string(epoch)});
    };
    schedule(under_way_.insert(under_way_.end(), {.done = move}), latency());
  }

  void start(DiskRequest request, std::function<void(std::error_code)> done) override {
    EA_CHECK(raw_file(request) < files_.size() && is_aligned(request));
    File* file = files_[raw_file(request)];
    const bool empties = request.kind == Kind::truncate && request.offset == 0;
    if (empties && !file->visible.empty() && disk_.on_emptied) {
      disk_.on_emptied(names_[raw_file(request)]);
    }
    Operation operation{file, std::move(request), file->changes_ever, std::move(done)};
    schedule(under_way_.insert(under_way_.end(), std::move(operation)), latency());
  }

  /// This is answered from memory, so it works even while the disk is slow or hangs.
  void examine(std::function<void(Examined)> done) override {
    answer_soon([this, done = std::move(done)] {
      Examined found;
      for (size_t index = 0; index < files_.size(); ++index) {
        const Image& image = files_[index]->visible;
        const size_t holes = std::ranges::count(image, nullptr);
        found.files.push_back({image.size() * kPageBytes, (image.size() - holes) * kPageBytes});
        if (disk_.successors_.contains(names_[index])) found.lost_name = names_[index];
      }
      if (disk_.faults.reports_other_writers) found.other_writers = disk_.overwrites_;
      done(std::move(found));
    });
  }

  void find_holes(FileId file,
                  std::function<void(std::error_code, std::vector<Hole>)> done) override {
    answer_soon([this, file, done = std::move(done)] {
      const Image& image = files_.at(static_cast<size_t>(file))->visible;
      std::vector<Hole> holes;
      for (size_t page = 0; page < image.size(); ++page) {
        if (!image[page]) holes.push_back({page * kPageBytes, (page + 1) * kPageBytes});
      }
      holes.push_back({image.size() * kPageBytes, UINT64_MAX});
      done({}, std::move(holes));
    });
  }

 private:
  void answer_soon(std::function<void()> answer) {
    const auto place = answers_.emplace(answers_.end());
    *place = loop_.after(Faults().min_latency, [this, place, answer = std::move(answer)] {
      const std::function<void()> kept = answer;
      answers_.erase(place);
      kept();
    });
  }

  struct Operation {
    File* file = nullptr;  ///< Null for `open` and `set_aside`.
    DiskRequest request;
    uint64_t changes_at_start = 0;
    std::function<void(std::error_code)> done;
    std::unique_ptr<Pending> timer;
  };
  using Position = std::list<Operation>::iterator;

  static size_t raw_file(const DiskRequest& request) { return static_cast<size_t>(request.file); }

  Duration latency() {
    const Duration spread = disk_.faults.max_latency - disk_.faults.min_latency;
    return disk_.faults.min_latency + Duration(disk_.below(spread.count() + 1));
  }

  void schedule(Position position, Duration delay) {
    position->timer = loop_.after(delay, [this, position] { finish(position); });
  }

  void finish(Position position) {
    constexpr auto kHangPoll = std::chrono::milliseconds(100);
    uint64_t& until_hang = disk_.faults.requests_until_hang;
    const bool is_frozen = disk_.faults.is_frozen && position->file != nullptr &&
                           position->request.kind != DiskRequest::Kind::read;
    if (until_hang == 0 || is_frozen) return schedule(position, kHangPoll + latency());
    if (until_hang != kNever) --until_hang;

    const Operation operation = std::move(*position);
    under_way_.erase(position);
    operation.done(operation.file ? disk_.perform(*operation.file, operation.request,
                                                  operation.changes_at_start)
                                  : std::error_code());
  }

  SimDisk& disk_;
  Loop& loop_;
  std::vector<std::string> names_;
  std::vector<File*> files_;
  std::list<std::unique_ptr<Pending>> answers_;
  std::list<Operation> under_way_;
};

std::unique_ptr<Disk> SimDisk::attach(Loop& loop) {
  forget_unlinked_files();
  overwrites_ = 0;
  return std::make_unique<Attachment>(*this, loop);
}

void SimDisk::forget_unlinked_files() {
  for (const auto& [name, image] : std::exchange(successors_, {})) files_[name] = {image, image};
}

std::vector<std::string> SimDisk::names() const {
  std::vector<std::string> names;
  for (const auto& [name, file] : files_) names.push_back(name);
  return names;
}

SimDisk::Image SimDisk::image_of(const std::string& name) const {
  if (const auto found = successors_.find(name); found != successors_.end()) return found->second;
  const auto found = files_.find(name);
  return found == files_.end() ? Image() : found->second.visible;
}

void SimDisk::replace(const std::string& name, const SimDisk* source) {
  successors_[name] = source != nullptr ? source->image_of(name) : Image();
}

void SimDisk::overwrite(const std::string& name, const SimDisk& source) {
  const Image image = source.image_of(name);
  ++overwrites_;
  resize(name, 0);
  change_durably(name, {Kind::write, 0, image.size(), image});
}

void SimDisk::resize(const std::string& name, uint64_t bytes) {
  change_durably(name, {Kind::truncate, bytes / kPageBytes});
}

void SimDisk::punch_hole(const std::string& name, uint64_t offset, uint64_t bytes) {
  change_durably(name, {Kind::release, offset / kPageBytes, bytes / kPageBytes});
}

void SimDisk::change_durably(const std::string& name, const Change& change) {
  if (successors_.contains(name)) return apply(change, successors_[name]);
  File& file = files_[name];
  apply(change, file.visible);
  file.durable = file.visible;
  file.unsynced.clear();
}

SimDisk::Change SimDisk::change_of(const DiskRequest& request) {
  Change change{request.kind, request.offset / kPageBytes, request.bytes / kPageBytes};
  for (size_t at = 0; at < request.buffer.size(); at += kPageBytes) {
    change.pages.push_back(page_of(request.buffer.view().substr(at, kPageBytes)));
  }
  if (request.kind == Kind::write) change.page_count = change.pages.size();
  return change;
}

void SimDisk::apply(const Change& change, Image& image) {
  if (change.kind == Kind::truncate) return image.resize(change.first_page);
  const size_t end = change.first_page + change.page_count;
  if (change.kind != Kind::release && image.size() < end) image.resize(end);
  for (size_t page = change.first_page; page < std::min(end, image.size()); ++page) {
    if (change.kind == Kind::write) image[page] = change.pages[page - change.first_page];
    if (change.kind == Kind::release) image[page] = nullptr;
    if (change.kind == Kind::allocate && !image[page]) image[page] = page_of("");
  }
}

void SimDisk::read(const Image& image, uint64_t offset, std::span<std::byte> into) {
  std::ranges::fill(into, std::byte{0});
  for (size_t at = 0; at < into.size(); at += kPageBytes) {
    const size_t page = (offset + at) / kPageBytes;
    if (page >= image.size() || !image[page]) continue;
    std::memcpy(into.data() + at, image[page]->data(), image[page]->size());
  }
}

std::error_code SimDisk::perform(File& file, const DiskRequest& request,
                                 uint64_t changes_at_start) {
  if (request.kind == Kind::sync) return sync(file, changes_at_start);
  if (request.kind == Kind::read) {
    ++counts.reads;
    if (happens(faults.read_error_chance)) return std::make_error_code(std::errc::io_error);
    if (!faults.unreadable_file.empty() && &file == &files_.at(faults.unreadable_file)) {
      return std::make_error_code(std::errc::io_error);
    }
    if (faults.block_reads_to_fail > 0 && &file == &files_.at("blocks")) {
      if (faults.block_reads_to_fail != kNever) --faults.block_reads_to_fail;
      return std::make_error_code(std::errc::io_error);
    }
    read(file.visible, request.offset, request.buffer.span());
    return {};
  }
  counts.writes += request.kind == Kind::write;
  counts.releases += request.kind == Kind::release;
  counts.written_bytes += request.buffer.size();
  if (request.kind == Kind::write && happens(faults.write_error_chance)) {
    interrupt(file, request);
    return std::make_error_code(std::errc::io_error);
  }
  return modify(file, change_of(request));
}

std::error_code SimDisk::modify(File& file, Change change) {
  if (!has_room(file, change)) return std::make_error_code(std::errc::no_space_on_device);
  apply(change, file.visible);
  file.unsynced.push_back(std::move(change));
  ++file.changes_ever;
  return {};
}

std::error_code SimDisk::sync(File& file, uint64_t changes_at_start) {
  ++counts.syncs;
  if (happens(faults.sync_error_chance)) {
    const Image cached = file.visible;
    lose_unsynced(file);
    if (faults.caches_lost_changes) file.visible = cached;
    return std::make_error_code(std::errc::io_error);
  }
  while (file.changes_ever - file.unsynced.size() < changes_at_start) {
    apply(file.unsynced.front(), file.durable);
    file.unsynced.pop_front();
  }
  return {};
}

void SimDisk::interrupt(File& file, const DiskRequest& request) {
  if (request.kind == Kind::read || request.kind == Kind::sync) return;
  Change change = change_of(request);
  if (survives_in_part(change, file.visible)) modify(file, std::move(change));
}

void SimDisk::lose_power() {
  forget_unlinked_files();
  for (auto& [name, file] : files_) lose_unsynced(file);
}

void SimDisk::lose_unsynced(File& file) {
  for (Change& change : file.unsynced) {
    if (survives_in_part(change, file.durable)) apply(change, file.durable);
  }
  file.unsynced.clear();
  file.visible = file.durable;
}

bool SimDisk::survives_in_part(Change& change, const Image& beneath) {
  enum Fate { dropped, torn, kept };
  const uint64_t fate = below(3);
  counts.dropped_changes += fate == dropped;
  if (fate != torn || change.kind != Kind::write) return fate != dropped;

  ++counts.torn_writes;
  for (size_t index = 0; index < change.pages.size(); ++index) {
    const size_t page = change.first_page + index;
    const std::string before = whole(page < beneath.size() ? beneath[page] : nullptr);
    std::string after = whole(change.pages[index]);
    for (size_t at = 0; at < kPageBytes; at += kSectorBytes) {
      if (below(2) == 0) after.replace(at, kSectorBytes, before, at, kSectorBytes);
    }
    change.pages[index] = page_of(after);
  }
  return true;
}

bool SimDisk::has_room(const File& file, const Change& change) const {
  if (faults.capacity_bytes == Faults().capacity_bytes) return true;
  if (change.kind != Kind::write && change.kind != Kind::allocate) return true;
  uint64_t holes = 0;
  for (size_t page = change.first_page; page < change.first_page + change.page_count; ++page) {
    holes += page >= file.visible.size() || !file.visible[page];
  }
  return holes == 0 || allocated_bytes() + holes * kPageBytes <= faults.capacity_bytes;
}

bool SimDisk::happens(double chance) {
  const bool happened = chance > 0 && static_cast<double>(random_() >> 11) * 0x1p-53 < chance;
  counts.errors += happened;
  return happened;
}

bool SimDisk::rot(std::string_view prefix) {
  std::vector<std::pair<const std::string*, size_t>> candidates;
  for (const auto& [name, file] : files_) {
    if (!name.starts_with(prefix)) continue;
    for (size_t page = 0; page < file.visible.size(); ++page) {
      if (file.visible[page] && !file.visible[page]->empty()) candidates.emplace_back(&name, page);
    }
  }
  if (candidates.empty()) return false;
  const auto [name, page] = candidates[below(candidates.size())];
  const size_t used_bytes = files_[*name].visible[page]->find_last_not_of('\0') + 1;
  const uint64_t offset = page * kPageBytes + below(used_bytes);
  flip_bit(*name, offset, static_cast<int>(below(8)));
  return true;
}

void SimDisk::misplace_page(const std::string& name) {
  const auto found = files_.find(name);
  if (found == files_.end()) return;
  File& file = found->second;
  std::vector<size_t> settled;
  for (size_t page = 0; page < std::min(file.visible.size(), file.durable.size()); ++page) {
    const Page& bytes = file.visible[page];
    if (bytes && !bytes->empty() && bytes == file.durable[page]) settled.push_back(page);
  }
  if (settled.empty()) return;
  const size_t from = settled[below(settled.size())], to = settled[below(settled.size())];
  file.visible[to] = file.durable[to] = file.visible[from];
}

void SimDisk::flip_bit(const std::string& name, uint64_t offset, int bit) {
  File& file = files_.at(name);
  const size_t page = offset / kPageBytes;
  std::string bytes = whole(file.visible.at(page));
  bytes[offset % kPageBytes] ^= static_cast<char>(1 << bit);
  const bool is_durable = page < file.durable.size() && file.durable[page] == file.visible[page];
  const Page sound = std::exchange(file.visible[page], page_of(bytes));
  // Or a later sync would heal the durable page, and leave the visible one rotten.
  for (Change& change : file.unsynced) {
    const size_t index = page - change.first_page;
    if (index < change.pages.size() && change.pages[index] == sound) {
      change.pages[index] = file.visible[page];
    }
  }
  if (is_durable) file.durable[page] = file.visible[page];
}

std::string SimDisk::contents(const std::string& name) const {
  const auto found = files_.find(name);
  if (found == files_.end()) return {};
  std::string bytes(found->second.visible.size() * kPageBytes, '\0');
  read(found->second.visible, 0, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

void SimDisk::peek(const std::string& name, uint64_t offset, std::span<std::byte> into) const {
  const auto found = files_.find(name);
  if (found == files_.end()) return read({}, offset, into);
  read(found->second.visible, offset, into);
}

uint64_t SimDisk::allocated_bytes() const {
  uint64_t pages = 0;
  for (const auto& [name, file] : files_) {
    pages += file.visible.size() - std::ranges::count(file.visible, nullptr);
  }
  return pages * kPageBytes;
}

}  // namespace epocharray::sim
