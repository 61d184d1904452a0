#include "bench/checkpoint/checkpoint.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "bench/array/data.h"
#include "bench/measure/stopwatch.h"
#include "launcher/link/checkpoint_requests.h"
#include "launcher/link/launcher_link.h"
#include "launcher/link/store_folder.h"
#include "launcher/local_cluster.h"
#include "platform/disk/posix_folder.h"

namespace epocharray::bench {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kExtentsPerChange = 100;
constexpr size_t kPlainCallBytes = 1 << 20;

/// Asks for a checkpoint, and commits small epochs until it is durable.
Results sync_during_checkpoint(Job& job) {
  const fs::path requests = settings_from_launcher()->checkpoint.request_folder;
  const uint64_t request = job.rank() == 0 ? post_request(requests, /*stops=*/false) : 0;
  for (double longest_s = 0;;) {
    const Stopwatch watch;
    Results results = job.phase("checkpoint", [&](Phase& phase) {
      std::optional<checkpoint::News> news;
      if (job.rank() == 0) news = take_answer(requests, request);
      if (news && !news->error.empty()) throw std::runtime_error(news->error);
      phase.max("bytes", news ? double(news->written_bytes) : -1.0);
      phase.max("seconds", news ? news->seconds : 0.0);
      phase.max("longest", longest_s);
    });
    if (results.real("bytes") >= 0) return results;
    longest_s = std::max(longest_s, watch.seconds());
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

/// Calls `visit(block, key)` for this worker's blocks, with the version that each has in the end.
void for_own_blocks(Job& job, const Words& array, uint64_t seed,
                    const std::function<void(uint64_t, uint64_t)>& visit) {
  job.phase("blocks", [&](Phase&) {
    const Range own = own_blocks(job, array);
    for (uint64_t block = own.begin; block < own.end; ++block) {
      visit(block, seed + (block / blocks_per_extent(array) % kExtentsPerChange == 0 ? 1 : 0));
    }
  });
}

Figures write_checkpoints(Job& job, const CheckpointOptions& options) {
  const auto blocks = uint64_t(double(blocks_in_all_caches(job)) * options.array_over_cache) + 1;
  const Words array = create(job, "bench-checkpoint", blocks);
  write_version(job, array, options.seed);
  const Results full = sync_during_checkpoint(job);
  for_own_blocks(job, array, options.seed, [&](uint64_t block, uint64_t key) {
    if (key != options.seed) write_block(array, block, key);
  });
  const Results increment = sync_during_checkpoint(job);
  return {{"seed", options.seed},
          {"workers", job.size()},
          {"cache_bytes", job.cache_bytes()},
          {"array_over_cache", options.array_over_cache},
          {"bytes", full.real("bytes")},
          {"write_seconds", full.real("seconds")},
          {"longest_sync_seconds", full.real("longest")},
          {"increment_seconds", increment.real("seconds")},
          {"increment_over_full", increment.real("bytes") / full.real("bytes")}};
}

void add_figures_of_job(const JobOptions& options, Figures& figures) {
  const Outcome outcome = LocalCluster(options).wait();
  if (outcome.exit_code != 0) throw std::runtime_error("the job failed: " + outcome.cause);
  figures.update(Figures::parse(outcome.result));
  for (const WorkerStatus& worker : outcome.workers) {
    const double over =
        double(worker.exits.back().peak_rss_bytes) - double(worker.settings.cache_bytes);
    figures["rss_over_cache_mib"] =
        std::max(figures.value("rss_over_cache_mib", 0.0), over / (1 << 20));
  }
}

void drop_from_page_cache(const fs::path& folder) {
  for (const fs::path& path : fs::directory_iterator(folder)) {
    const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

/// One thread and one file for each worker.
double time_plain_files(const fs::path& path, int count, uint64_t bytes, bool writes) {
  const std::unique_ptr<SharedFolder> folder = posix_folder(path);
  drop_from_page_cache(path);
  return seconds_in_threads(count, [&](int index) {
    const std::string name = fmt::format("plain-{}", index);
    const auto file = run_now(writes ? folder->create(name) : folder->open(name));
    const Buffer piece = Buffer::of(std::string(kPlainCallBytes, '\0'));
    fill({reinterpret_cast<uint64_t*>(piece.data()), kPlainCallBytes / sizeof(uint64_t)}, index, 0);
    for (uint64_t offset = 0; offset < bytes / count; offset += kPlainCallBytes) {
      writes ? run_now(file->write(offset, piece)) : void(run_now(file->read(offset, piece)));
    }
    if (writes) run_now(file->sync());
  });
}

}  // namespace

Figures checkpoint_worker(const CheckpointOptions& options) {
  const Stopwatch joining;
  Job job = Job::join();
  const double seconds = joining.seconds();
  if (settings_from_launcher()->checkpoint.from.empty()) return write_checkpoints(job, options);
  const Words array = job.open<uint64_t>("bench-checkpoint");
  for_own_blocks(job, array, options.seed, [&](uint64_t block, uint64_t key) {
    const Range range = block_range(array, block);
    verify(array.read(range).span(), key, range.begin);
  });
  return {{"ok", true}, {"restore_seconds", seconds}};
}

Figures checkpoint_costs(JobOptions cluster) {
  CheckpointSettings& settings = cluster.worker.checkpoint;
  if (!cluster.folder.empty() || !settings.from.empty() || fs::exists(settings.folder)) {
    throw UsageError("bench checkpoint needs new stores, in TMPDIR, and a new --checkpoint");
  }
  const StoreFolder temporary("");
  const fs::path folder =
      settings.folder.empty() ? temporary.path() / "checkpoints" : fs::path(settings.folder);
  const Finally remove([&] {
    std::error_code ignored;
    fs::remove_all(folder, ignored);
  });
  Figures figures{
      {"ok", false}, {"benchmark", "checkpoint"}, {"blocking", settings.blocks_commits}};
  settings.folder = folder;
  add_figures_of_job(cluster, figures);
  drop_from_page_cache(folder);
  settings = {.from = folder / ""};
  add_figures_of_job(cluster, figures);

  fs::remove_all(folder);
  fs::create_directory(folder);
  const double write_s = time_plain_files(folder, figures["workers"], figures["bytes"], true);
  const double read_s = time_plain_files(folder, figures["workers"], figures["bytes"], false);
  figures.update({{"plain_write_seconds", write_s},
                  {"plain_read_seconds", read_s},
                  {"write_over_plain", write_s / figures["write_seconds"].get<double>()},
                  {"restore_over_plain", read_s / figures["restore_seconds"].get<double>()}});
  return figures;
}

}  // namespace epocharray::bench
