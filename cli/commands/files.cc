// generate, import and export: copies between files and stored arrays.
#include <fmt/format.h>

#include "dataflow/passes/pass.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/chunk_grid.h"
#include "dataflow/tables/combine.h"
#include "dataflow/tables/dtype.h"
#include "inspection/checkpoint_reader.h"
#include "inspection/offline_store.h"
#include "inspection/read_records.h"
#include "inspection/visit.h"
#include "launcher/link/launcher_link.h"
#include "launcher/link/store_folder.h"
#include "launcher/local_cluster.h"
#include "lpt_options.h"
#include "options.h"
#include "temporary_store.h"
#include "trees/files/input.h"
#include "trees/files/output.h"
#include "trees/files/saved_tree.h"
#include "trees/files/saved_tree_parts.h"
#include "trees/generate.h"
#include "worker_program.h"

namespace epocharray::cli {
namespace {

using namespace trees;

constexpr char kOutputHelp[] = "A .npy, .h5, .fits, .parquet or .csv file";

constexpr char kGenerateHelp[] =
    R"(The records have the fields id, position, velocity and mass. The masses add up to 1. But lpt
displaces a lattice to second order, in Mpc/h, km/s and 1e10 solar masses/h. In HDF5 that is a
GADGET snapshot.

Examples: epocharray generate clustered -n 1000000 -o points.npy
          epocharray generate lpt --side 256 --box 400 --redshift 49 --power camb_matterpower.dat \
              --cosmology Om=0.31,h=0.68 -o ics.hdf5)";

struct Options {
  std::string path;
  std::string array;
  std::vector<std::string> columns;
  std::string distribution;
  uint64_t count = 0;
  uint64_t seed = 1;
  bool unchecked = false;
  bool json = false;
  LptTask lpt;
  std::optional<uint64_t> back_to_epoch;
};

/// Synthetic points, as if they were read from a file.
class GeneratedTable : public TableReader {
 public:
  explicit GeneratedTable(const Options& options)
      : generator_(parse_distribution(options.distribution), options.count, options.seed) {
    origin =
        fmt::format("{} {} points of seed {}", options.count, options.distribution, options.seed);
    rows = options.count;
    columns = point_columns();
  }

  void read(const Wanted&, uint64_t first_row, std::span<std::byte> into) const override {
    const uint64_t bytes = row_bytes(columns);
    std::vector<Point> points(into.size() / bytes);
    generator_.fill(first_row, points);
    for (size_t i = 0; i < points.size(); ++i) std::memcpy(&into[i * bytes], &points[i], bytes);
  }

 private:
  Generator generator_;
};

class SavedTable : public TableReader {
 public:
  SavedTable(const SavedCommit& commit, const std::string& name) : commit_(commit) {
    const Catalogue& catalogue = commit.metadata().catalogue();
    const bool is_tree = catalogue.attribute(tree_attribute_of(name)).has_value();
    array_ = commit.array(is_tree ? tree_rows_of(name) : name);
    origin = fmt::format("{} '{}'", is_tree ? "tree" : "array", name);
    columns = columns_of_record(array_.type(), array_.record_bytes());
    rows = array_.size() / records_per_row();
    grid_ = ChunkGrid::of({array_.name(), array_.size(), array_.record_bytes(), array_.type()});
    decode_annotations(catalogue.attribute(annotations_attribute(array_.name())).value_or(""),
                       *this);
    drop_stale_kinds(*this);
  }

  void read(const Wanted&, uint64_t first_row, std::span<std::byte> into) const override {
    if (!grid_) return read_records(commit_, array_, first_row * records_per_row(), into);
    grid_->read(grid_->select_rows({{first_row, first_row + into.size() / row_bytes(columns)}}),
                into.data(), [&](std::span<const Range> ranges, std::span<std::byte> bytes) {
                  read_records(commit_, array_, ranges, bytes);
                });
  }

 private:
  uint64_t records_per_row() const { return row_bytes(columns) / array_.record_bytes(); }

  const SavedCommit& commit_;
  wire::Array array_;
  std::optional<ChunkGrid> grid_;
};

int to_file(Job& job, const TableReader& table, const std::string& path) {
  declare_task(job, fmt::format("a copy of {} as {} into '{}'", table.origin,
                                record_type_of(table.columns), path));
  export_table(job, table, path);
  std::string result = fmt::format("wrote {} rows to {}", table.rows, path);
  if (const std::vector<std::string> lost = annotations_lost_in(path, table); !lost.empty()) {
    result +=
        fmt::format("; unlike .h5 and .fits, it does not record the unit or null value of: {}",
                    fmt::join(lost, ", "));
  }
  report_result(result);
  job.leave();
  return 0;
}

int to_array(Job& job, const std::shared_ptr<const TableReader>& table, const Options& options) {
  import_table(job, options.array, table, !options.unchecked);
  std::string result = fmt::format("stored {} rows as '{}'", table->rows, options.array);
  if (!table->header.left_out.empty()) {
    result += fmt::format("; left out, having no rows of fixed size{}: {}",
                          table->header.kinds.size() > 1 ? " in all kinds" : "",
                          fmt::join(table->header.left_out, ", "));
  }
  if (const std::string others = describe_other_particles(*table); !others.empty())
    result += "; " + others;
  if (const std::string text = describe_doubtful_lines(*table); !text.empty())
    result += "; " + text;
  report_result(result);
  return 0;
}

bool is_lpt(const CLI::App& app) { return app["distribution"]->as<std::string>() == "lpt"; }

int make_initial_conditions(Job& job, const Options& options) {
  LptTask task = options.lpt;
  task.seed = options.seed;
  task.output =
      options.array.empty() ? Destination{options.path} : Destination{options.array, true};
  if (task.output.is_array && job.exists(options.array))
    throw UsageError(fmt::format("the store has an array '{}' already", options.array));
  const Report report = generate_lpt(job, task);
  report_result(options.json ? report.figures.dump() : report.text);
  job.leave();
  return 0;
}

int export_as_worker(const Options& options) {
  Job job = join_to_read(*settings_from_launcher());
  const auto table =
      select_columns(table_to_export(job, job.open(options.array, kAnyLayout)), options.columns);
  return to_file(job, *table, options.path);
}

/// Files are written by a job. So this process becomes a job of one worker, on a temporary store.
int export_in_this_process(const SavedCommit& commit, const Options& options,
                           const Settings& worker) {
  std::shared_ptr<const TableReader> table = std::make_shared<SavedTable>(commit, options.array);
  if (const auto tree = commit.metadata().catalogue().attribute(tree_attribute_of(options.array)))
    table = described_by(recipe_in(*tree), table);
  table = select_columns(table, options.columns);
  const TemporaryStore store;
  Job job = join_to_read(store.only_worker(worker));
  try {
    return to_file(job, *table, options.path);
  } catch (const DataUnavailable& error) {
    job.fail(error.what());  // With no launcher, the job and `main` would each print the cause.
    return 1;
  }
}

int export_array(const CLI::App& app, const Options& options, JobOptions cluster) {
  const bool is_checkpoint = is_checkpoint_to_read(cluster.folder);
  if (!is_checkpoint && !settings_from_launcher() && has_only_disks(cluster.folder)) {
    refuse_checkpoint_options(app);
    const OfflineStore store(cluster.folder, options.back_to_epoch);
    if (!cluster.worker.checkpoint.leaves_folder) store.check_is_live();
    fmt::print(stderr, "epocharray: {}\n", store.description());
    return export_in_this_process(store, options, cluster.worker);
  }
  refuse_back_to_epoch(options.back_to_epoch);
  if (is_checkpoint) {
    refuse_checkpoint_options(app);
    const CheckpointReader reader(checkpoint::parse_checkpoint_path(cluster.folder));
    return export_in_this_process(reader, options, cluster.worker);
  }
  if (settings_from_launcher()) return export_as_worker(options);
  require_store(cluster.folder);
  name_command(cluster);
  cluster.worker.only_reads = true;
  return run_locally(cluster);
}

}  // namespace

Action define_generate(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("distribution", options->distribution,
                 "The main job's points are the clustered ones. lpt makes initial conditions")
      ->required()
      ->check(CLI::IsMember({"uniform", "plummer", "clustered", "lpt"}));
  const CLI::Option* count =
      app.add_option("-n,--points", options->count, "How many, except for lpt")
          ->check(not_negative());
  app.add_option("--seed", options->seed, "The same seed gives the same points")
      ->capture_default_str();
  add_lpt_options(app, options->lpt, options->json);
  CLI::App* target = app.add_option_group("Where to")->require_option(1);
  target->add_option("-o,--output", options->path, kOutputHelp);
  CLI::Option* array = target->add_option("--array", options->array, "A new array in the store");
  app.footer(kGenerateHelp);
  Action action = worker_program(app, {.is_long = is_lpt}, [&app, options] {
    Job job = Job::join();
    if (is_lpt(app)) return make_initial_conditions(job, *options);
    const auto table = std::make_shared<GeneratedTable>(*options);
    return options->array.empty() ? to_file(job, *table, options->path)
                                  : to_array(job, table, *options);
  });
  require_dir_for(app, array);
  return [=, &app] {
    check_lpt_options(app, is_lpt(app));
    if (count->empty() != is_lpt(app))
      throw UsageError(is_lpt(app) ? "lpt takes --side, not --points"
                                   : "--points is required (see --help)");
    return action();
  };
}

Action define_import(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("file", options->path,
                 "A .npy, .h5, .fits, .parquet, .csv or .txt file, FILE:PART, or a HATS folder")
      ->required();
  CLI::Option* array = app.add_option("array", options->array, "The new array's name")->required();
  add_names_option(app, "--columns", options->columns, "Only these");
  // This lets in a table whose coordinates are not all finite (no gain was measured). It is off
  // since no search can place such a point. Use it if your own program deals with them
  // (journal/files.md is about imports, but no entry is about this switch).
  app.add_flag("--unchecked", options->unchecked, "Accept points with NaN or infinite coordinates");
  app.footer(
      "A part is a dataset or group of HDF5, or an extension of FITS. One file of a GADGET or\n"
      "SWIFT snapshot stands for all. The array appears whole, or not at all.\n\n"
      "Examples: epocharray import stars.fits stars --dir store\n"
      "          epocharray import 'gaia_*.csv' gaia --columns source_id,ra,dec --dir store\n"
      "          epocharray import snap_099.0.hdf5:PartType1 dark_matter --dir store");
  Action action = worker_program(app, {}, [options] {
    Job job = Job::join();
    return to_array(
        job, select_columns(open_file(job, options->path, options->columns), options->columns),
        *options);
  });
  require_dir_for(app, array);
  return action;
}

Action define_export(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("array", options->array, "The array's name")->required();
  app.add_option("file,-o,--output", options->path, kOutputHelp)->required();
  add_names_option(app, "--columns", options->columns, "Only these");
  add_back_to_epoch_option(app, options->back_to_epoch);
  app.footer(
      "--dir may be a folder of checkpoints. If only one host of a store on several is left, it\n"
      "may also be that host's. Its disks are then read as they are, and not changed.\n\n"
      "Examples: epocharray export stars stars.npy --dir store\n"
      "          epocharray export stars stars.h5 --dir checkpoints@120");
  return [&app, options, cluster = add_job_options(app, {.needs_store = true})] {
    return export_array(app, *options, *cluster);
  };
}

}  // namespace epocharray::cli
