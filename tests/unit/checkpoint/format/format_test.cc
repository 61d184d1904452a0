#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <condition_variable>
#include <random>
#include <thread>

#include "base/files.h"
#include "base/hash.h"
#include "base/run_list.h"
#include "checkpoint/format/data_file.h"
#include "checkpoint/format/descent.h"
#include "checkpoint/format/location.h"
#include "checkpoint/format/names.h"
#include "checkpoint/format/series.h"
#include "epocharray/errors.hpp"
#include "platform/disk/posix_folder.h"
#include "unit/temporary_folder.h"

namespace epocharray::checkpoint {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint32_t kBlockBytes = 4096;
constexpr uint64_t kRun = 7;
constexpr uint64_t kFirstExtent = raw(extent_of(block_at(ArrayId{1}, 0)));

/// By extent. Its blocks 1 and 30 both have these bytes, which the format does not interpret.
using Contents = std::map<uint64_t, std::string>;

Contents contents_of(uint64_t begin, uint64_t end, const std::string& text) {
  Contents contents;
  for (uint64_t i = begin; i < end; ++i) contents[kFirstExtent + i] = text + std::to_string(i);
  return contents;
}

Manifest empty_manifest(uint64_t sequence, uint64_t run = kRun) {
  wire::Snapshot snapshot;
  wire::Array& array = *snapshot.mutable_catalogue()->add_arrays();
  array.set_id(1);
  array.set_size(uint64_t{1} << 30);
  array.set_record_bytes(kBlockBytes);
  Manifest manifest;
  manifest.set_sequence(sequence);
  manifest.set_block_bytes(kBlockBytes);
  manifest.set_run(run);
  manifest.mutable_commit()->set_epoch(10 * sequence);
  manifest.set_metadata(snapshot.SerializeAsString());
  return manifest;
}

/// Calls `before` ahead of every operation, and of each single removal.
class InterruptedFolder : public SharedFolder {
 public:
  InterruptedFolder(SharedFolder& folder, std::function<void()> before)
      : folder_(folder), before_(std::move(before)) {}

  std::string path() const override { return folder_.path(); }
  Task<std::vector<std::string>> list() override { return next().list(); }
  Task<std::unique_ptr<SharedFile>> open(std::string name, Caching caching) override {
    return next().open(name, caching);
  }
  Task<std::unique_ptr<SharedFile>> create(std::string name) override {
    return next().create(name);
  }
  Task<bool> rename_if_free(std::string from, std::string to) override {
    return next().rename_if_free(from, to);
  }
  Task<> remove(std::vector<std::string> names) override {
    for (const std::string& name : names) run_now(next().remove({name}));
    return folder_.remove({});
  }

 private:
  SharedFolder& next() {
    before_();
    return folder_;
  }

  SharedFolder& folder_;
  std::function<void()> before_;
};

void draft_and_publish(SharedFolder& folder, const Manifest& manifest, uint64_t attempt) {
  Draft draft = run_now(begin_attempt(folder, manifest.sequence(), attempt));
  run_now(publish(folder, manifest, draft));
}

struct Series {
  /// Writes the data files of the next checkpoint. It shares what is the same as in the last.
  Manifest prepare(const Contents& contents, uint64_t run = kRun) {
    const std::optional<Manifest> last = run_now(read_last(*folder));
    Manifest manifest = empty_manifest(last ? last->sequence() + 1 : 1, run);
    if (last) {
      RunWriter unchanged;
      for (const auto& [extent, text] : read(*last)) {
        if (contents.contains(extent) && contents.at(extent) == text) unchanged.add(extent);
      }
      share_files(*last, unchanged.finish(), manifest);
    }
    const std::string shared = extents_of(manifest);
    RunReader is_shared(shared);
    DataFileBuilder builder;
    std::string bytes;
    for (const auto& [extent, text] : contents) {
      if (is_shared.contains(extent)) continue;
      for (const uint32_t position : {1, 30}) {
        builder.add_block(block_at(ExtentId{extent}, position), std::as_bytes(std::span(text)),
                          bytes);
      }
      builder.end_extent(ExtentId{extent}, bytes);
    }
    FileName name;
    name.set_sequence(manifest.sequence());
    name.set_attempt(scramble(++attempts));
    *manifest.add_files() = builder.finish(name, bytes);
    write_file(path(data_file_name(name)), bytes, Durability::cached);
    return manifest;
  }

  Manifest add(const Contents& contents, uint64_t run = kRun) {
    Manifest manifest = prepare(contents, run);
    draft_and_publish(*folder, manifest, ++attempts);
    return manifest;
  }

  Contents read(const Manifest& manifest) const {
    Contents contents;
    for (const DataFile& file : manifest.files()) {
      const DataFileReader reader = run_now(DataFileReader::open(*folder, file, kBlockBytes));
      for_each_in(file.extents(), [&](uint64_t extent, uint32_t) {
        const ExtentPlaces places = run_now(reader.locate(ExtentId{extent}));
        const Buffer bytes = Buffer::of(std::string(size_t{2} * kBlockBytes, '\0'));
        run_now(reader.read(places, bytes));
        contents[extent] = bytes.view().substr(places[1].encoded_bytes, places[30].encoded_bytes);
      });
    }
    return contents;
  }
  Contents read(std::optional<uint64_t> epoch = std::nullopt) const {
    return read(run_now(find_manifest(*folder, epoch)));
  }

  fs::path path(const std::string& name) const { return fs::path(temporary.path()) / name; }
  std::vector<std::string> names() const { return run_now(folder->list()); }
  std::vector<uint64_t> sequences() const { return run_now(list_sequences(*folder)); }

  TemporaryFolder temporary;
  std::unique_ptr<SharedFolder> folder = posix_folder(temporary.path());
  uint64_t attempts = 0;
};

TEST(CheckpointFormat, IncrementsStayFewAndPruningKeepsWhatIsNeeded) {
  Series series;
  std::mt19937 random(1);
  Contents contents = contents_of(0, 200, "first");
  series.add(contents);
  uint64_t written = 0;
  for (uint64_t sequence = 2; sequence <= 31; ++sequence) {
    const Contents before = contents;
    contents.erase(kFirstExtent + random() % 200);
    for (int i = 0; i < 2; ++i) contents[kFirstExtent + random() % 200] = std::to_string(random());
    written += series.add(contents).files().rbegin()->extent_count();
    run_now(prune(*series.folder, kRun, 2));
    ASSERT_THAT(series.sequences(), ElementsAre(sequence - 1, sequence));
    ASSERT_EQ(series.read(), contents);
    ASSERT_EQ(series.read(10 * (sequence - 1)), before);
    ASSERT_LE(series.names().size(), 2 + 9);
  }
  EXPECT_LE(written, 30 * 6);
}

TEST(CheckpointFormat, AFileThatIsMostlyDeadIsNotShared) {
  Series series;
  series.add(contents_of(0, 10, "a"));
  EXPECT_EQ(series.add(contents_of(0, 5, "a")).files_size(), 2);
  EXPECT_EQ(series.add(contents_of(0, 4, "a")).files_size(), 1);
}

TEST(CheckpointFormat, EveryByteIsVerified) {
  Series series;
  series.add(contents_of(0, 3, "text"));
  for (const std::string& name : series.names()) {
    const std::string sound = *read_file(series.path(name));
    for (size_t i = 0; i < sound.size(); ++i) {
      std::string flipped = sound;
      flipped[i] ^= 4;
      for (const std::string& bytes : {flipped, sound.substr(0, i), sound + '\0'}) {
        write_file(series.path(name), bytes, Durability::cached);
        ASSERT_THAT([&] { series.read(); }, ThrowsMessage<DataUnavailable>(HasSubstr(name))) << i;
      }
    }
    write_file(series.path(name), sound, Durability::cached);
  }
  EXPECT_EQ(series.read(), contents_of(0, 3, "text"));
}

TEST(CheckpointFormat, ADamagedLastOneIsNotPassedOverAndKeepsItsFiles) {
  Series series;
  series.add(contents_of(0, 2, "a"));
  const Manifest second = series.add(contents_of(0, 2, "b"));
  fs::resize_file(series.path(manifest_name(2)), 40);
  EXPECT_THAT([&] { series.read(); }, ThrowsMessage<DataUnavailable>(HasSubstr("@EPOCH: 10")));
  EXPECT_THROW(run_now(read_last(*series.folder)), DataUnavailable);
  run_now(prune(*series.folder, kRun, 1));
  EXPECT_EQ(series.read(10), contents_of(0, 2, "a"));
  EXPECT_EQ(series.read(second), contents_of(0, 2, "b"));
}

TEST(CheckpointFormat, ARunPrunesOnlyItsOwn) {
  Series series;
  write_file(series.path("data-1"), "a user's", Durability::cached);
  for (const uint64_t run : {uint64_t{0}, kRun, kRun + 1, uint64_t{0}, kRun, kRun}) {
    series.add(contents_of(0, 2, std::to_string(run)), run);
  }
  run_now(prune(*series.folder, kRun, 1));
  run_now(prune(*series.folder, 0, 1));
  EXPECT_THAT(series.sequences(), ElementsAre(1, 3, 4, 6));
  EXPECT_EQ(series.read(30), contents_of(0, 2, std::to_string(kRun + 1)));
  EXPECT_TRUE(fs::exists(series.path("data-1")));
  EXPECT_THAT([&] { series.read(20); }, ThrowsMessage<UsageError>(HasSubstr("10, 30, 40, 60")));
}

/// A writer stops at one of its steps, while another job adds and prunes checkpoints. Returns
/// whether it had that many steps.
bool pause_a_writer(int step, int others) {
  Series series;
  std::map<uint64_t, Contents> published;  // By the attempt of the last file.
  const auto key = [](const Manifest& one) { return one.files().rbegin()->name().attempt(); };
  const auto add = [&](const Contents& contents) {
    published[key(series.add(contents))] = contents;
  };
  const auto check_all = [&] {
    for (const uint64_t sequence : series.sequences()) {
      const Manifest manifest = *run_now(read_manifest(*series.folder, sequence));
      EXPECT_EQ(series.read(manifest), published.at(key(manifest))) << step << " " << others;
    }
  };
  add(contents_of(0, 4, "old"));
  add(contents_of(0, 4, "a"));
  const Manifest mine = series.prepare(contents_of(0, 5, "a"));
  published[key(mine)] = contents_of(0, 5, "a");
  int steps = 0;
  InterruptedFolder paused(*series.folder, [&] {
    if (steps++ != step) return;
    check_all();  // As a crash would leave it.
    for (int i = 0; i < others; ++i) {
      add(contents_of(0, 6, i == 0 ? "a" : std::to_string(i)));
      run_now(prune(*series.folder, kRun, 1));
    }
  });
  try {
    draft_and_publish(paused, mine, 0);
    run_now(prune(paused, kRun, 1));
  } catch (const std::runtime_error& error) {
    EXPECT_GT(others, 0) << error.what();
  }
  EXPECT_FALSE(series.sequences().empty());
  check_all();
  return steps > step;
}

TEST(CheckpointFormat, AWriterThatDiesOrPausesAnywhereHarmsNoCheckpoint) {
  for (int others = 0; others <= 2; ++others) {
    int step = 0;
    while (pause_a_writer(step, others)) ++step;
    EXPECT_GE(step, 10);
  }
}

/// A writer publishes while another removes unpublished files. Bit N of `turns` says which of them
/// makes call N to the folder. Returns whether the checkpoint was published.
bool race_a_removal(unsigned turns) {
  Series series;
  series.add(contents_of(0, 2, "old"));
  Draft draft = run_now(begin_attempt(*series.folder, 2, scramble(series.attempts + 1)));
  const Manifest manifest = series.prepare(contents_of(0, 2, "new"));

  std::mutex mutex;  // Whoever runs holds it.
  std::condition_variable_any changed;
  bool has_one_ended = false;
  const auto take_turns = [&](unsigned own, const std::function<Task<>(SharedFolder&)>& task) {
    const std::lock_guard lock(mutex);
    InterruptedFolder folder(*series.folder, [&] {
      changed.notify_all();
      changed.wait(mutex, [&] { return has_one_ended || turns % 2 == own; });
      turns /= 2;
    });
    try {
      run_now(task(folder));
    } catch (const std::runtime_error& error) {
      EXPECT_EQ(own, 0) << error.what();
    }
    has_one_ended = true;
    changed.notify_all();
  };
  std::thread remover(take_turns, 1,
                      [](SharedFolder& folder) { return remove_unpublished(folder, 2); });
  take_turns(0, [&](SharedFolder& folder) { return publish(folder, manifest, draft); });
  remover.join();

  const bool is_published = series.sequences().size() == 2;
  EXPECT_EQ(series.read(), contents_of(0, 2, is_published ? "new" : "old"));
  EXPECT_EQ(series.names().size(), is_published ? 4 : 2);
  return is_published;
}

TEST(CheckpointFormat, AnAttemptIsPublishedWholeOrRemovedWhole) {
  constexpr unsigned kOrders = 64;
  unsigned published = 0;
  for (unsigned turns = 0; turns < kOrders; ++turns) published += race_a_removal(turns) ? 1 : 0;
  EXPECT_GT(published, 0);
  EXPECT_LT(published, kOrders);
}

TEST(CheckpointFormat, OnlyOneOfTwoJobsPublishes) {
  Series series;
  const Manifest late = series.prepare(contents_of(0, 2, "late"));
  series.add(contents_of(0, 2, "early"));
  EXPECT_THAT([&] { draft_and_publish(*series.folder, late, 0); },
              ThrowsMessage<UsageError>(HasSubstr("another job")));
  EXPECT_EQ(series.read(), contents_of(0, 2, "early"));
}

TEST(CheckpointFormat, OneThatLacksAFileIsNotPublished) {
  Series series;
  const Manifest manifest = series.prepare(contents_of(0, 2, "a"));
  fs::remove(series.path(data_file_name(manifest.files(0).name())));
  EXPECT_THROW(draft_and_publish(*series.folder, manifest, 0), DataUnavailable);
  EXPECT_TRUE(series.sequences().empty());
}

TEST(CheckpointFormat, AnUnknownFeatureAsksForALaterVersion) {
  Manifest manifest = empty_manifest(1);
  manifest.add_required_features("deltas");
  EXPECT_THAT([&] { decode_manifest(encode_manifest(manifest), "it"); },
              ThrowsMessage<UsageError>(HasSubstr("later version")));
}

TEST(CheckpointFormat, TheManifestOfThreeTerabytesScatteredOverFourThousandWorkersIsSmall) {
  constexpr uint64_t kExtents = 1'500'000;
  std::vector<DataFileBuilder> builders(4000);
  std::string unused;
  for (uint64_t i = 0; i < kExtents; ++i) {
    builders[scramble(i) % builders.size()].end_extent(ExtentId{kFirstExtent + i}, unused);
  }
  Manifest manifest = empty_manifest(1);
  for (DataFileBuilder& builder : builders) *manifest.add_files() = builder.finish({}, unused);
  const std::string bytes = encode_manifest(manifest);
  EXPECT_LT(bytes.size(), 4'000'000);
  EXPECT_TRUE(has_more_than(extents_of(decode_manifest(bytes, "it")), kExtents - 1));
}

TEST(CheckpointFormat, OnlyDigitsAfterTheLastAtSignAreAnEpoch) {
  EXPECT_EQ(parse_checkpoint_path("a@b/c@12").folder, "a@b/c");
  EXPECT_EQ(parse_checkpoint_path("a@b/c@12").epoch, 12);
  for (const char* text : {"c", "c@", "c@12/", "c@-1", "c@1x", "@1"}) {
    EXPECT_EQ(parse_checkpoint_path(text).folder, text);
    EXPECT_FALSE(parse_checkpoint_path(text).epoch);
  }
}

TEST(Descent, ABranchOfAReleaseThatKeptNoCountIsNotTheSequelOfItsSource) {
  const auto as_written_then = [](uint64_t epoch, const std::string& from) {
    wire::Snapshot snapshot;
    snapshot.mutable_origin()->set_from(from);
    Manifest manifest;
    manifest.mutable_commit()->set_epoch(epoch);
    manifest.set_metadata(snapshot.SerializeAsString());
    return manifest;
  };
  EXPECT_TRUE(descends_from(as_written_then(5, ""), as_written_then(3, "")));
  EXPECT_FALSE(descends_from(as_written_then(5, "/saved"), as_written_then(3, "")));
  EXPECT_TRUE(descends_from(as_written_then(5, "/saved"), as_written_then(3, "/saved")));
  EXPECT_FALSE(descends_from(as_written_then(5, "/own"), as_written_then(3, "/saved")));

  const Manifest store =
      name_commit({}, {Generation{1}, Epoch{5}},
                  Metadata(kBlockBytes, as_written_then(5, "/saved").metadata()));
  EXPECT_FALSE(descends_from(store, as_written_then(3, "")));
  EXPECT_TRUE(descends_from(store, as_written_then(3, "/saved")));
}

}  // namespace
}  // namespace epocharray::checkpoint
