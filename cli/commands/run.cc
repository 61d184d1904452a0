// run: the launcher, for a job on this host or for this host's part of a job on several.
#include <fmt/format.h>

#include <filesystem>

#include "epocharray/errors.hpp"
#include "launcher/checkpoint_watch.h"
#include "launcher/hosts/host_launcher.h"
#include "launcher/link/secret.h"
#include "launcher/local_cluster.h"
#include "options.h"
#include "worker_program.h"

namespace epocharray::cli {
namespace {

constexpr const char* kSeveralHosts = "Several hosts (run it once on each)";
constexpr const char* kExamples = R"(Examples:
  On this host:
    epocharray run --workers 8 --machines 4 --cache 128MiB --dir store -- ./simulate in.h5
  After it was stopped, or the power failed:
    epocharray run --dir store --resume -- ./simulate in.h5
  On each of three hosts, with the same secret. With a name, it is safe to repeat:
    epocharray run --run first --hosts a,b,c --workers-per-host 10 --secret-file ~/secret \
        --dir /scratch/store -- ./simulate in.h5
  Under Slurm (docs/operations.md has the options that mpirun needs):
    srun --ntasks-per-node 1 --no-kill epocharray run --run first --workers-per-host 10 \
        --secret-file ~/secret --dir /scratch/store -- ./simulate in.h5)";

struct HostOptions {
  std::string hosts;
  std::string self;
  std::string secret_file;
  std::optional<int> workers_per_host;
};

void add_host_options(CLI::App& app, HostOptions& hosts, JobOptions& options) {
  Settings& worker = options.worker;
  app.option_defaults()->group(kSeveralHosts);
  app.add_option("--hosts", hosts.hosts, "Such as a,b,node[01-16]; srun and mpirun know them");
  app.add_option("--host", hosts.self, "This host; one that is not listed joins the running job");
  app.add_option("--rack", worker.rack,
                 "This host's rack; two copies never share one, unless all hosts do. Under srun "
                 "it comes from Slurm's topology")
      ->check(is_name())
      ->type_name("NAME");
  app.add_option("--workers-per-host", hosts.workers_per_host, "1 if not given")
      ->check(CLI::Range(1, kMaxWorkers).description(""));
  app.add_option("--secret-file", hosts.secret_file,
                 "A file with the job's secret, the same on every host");
  // This gains a first start while some hosts are down (not measured). It is off since a silent
  // host may hold a store, and there would then be two. Use it if you know that the silent ones are
  // empty (journal/launchers-state-machine.md).
  app.add_flag("--new", options.may_be_new,
               "Make a new store once most hosts have reported that they are empty, without "
               "waiting for all; you vouch that the others are empty too");
  // This takes a drained host back (no gain was measured). It is off since a host that is about to
  // be wiped must get no copies if something starts its old command. Use it once that host is to
  // stay (journal/draining.md).
  app.add_flag("--rejoin", options.rejoins, "Join although this host has been drained");
  // This lets hosts without disks of their own run a job (not measured). It is off since one
  // failure then takes both copies. Use it if you trust that file server with the data
  // (journal/bugs/shared-dir-keeps-both-copies-on-one-disk.md).
  app.add_flag("--shared-disk", worker.shared_disk,
               "Allow a --dir that the hosts share, as on NFS or Lustre; both copies of each block "
               "are then lost with that one disk or file server");
  const auto refuse_etcd = [](const std::string&) {
    throw UsageError(
        "the launchers always run their own etcd now. Leave out --etcd and the options that begin "
        "with it, install etcd-server on every host, and open the two ports after --port between "
        "the hosts. The store opens as it is");
  };
  app.add_option_function<std::string>("--etcd,--etcd-prefix,--etcd-ca,--etcd-cert,--etcd-key",
                                       refuse_etcd)
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast)
      ->group("");
  app.option_defaults()->group("Options");
}

HostList list_hosts(const HostOptions& given) {
  HostList list{given.hosts.empty() ? hosts_from_scheduler() : expand_hosts(given.hosts)};
  list.self = given.self.empty() ? find_own_host(list.hosts) : given.self;
  if (expand_hosts(list.self) != std::vector{list.self}) throw UsageError("--host takes one name");
  return list;
}

/// This host's part of a job on several.
int run_among_hosts(HostList list, const HostOptions& given, JobOptions options) {
  if (options.workers || options.machines) {
    throw UsageError(
        "--workers and --machines are for one host; on several, use --workers-per-host");
  }
  if (options.worker.port != 0) list.port = options.worker.port;
  if (given.secret_file.empty()) {
    throw UsageError("several hosts need a --secret-file, with the same bytes on each");
  }
  options.worker.secret = read_secret(given.secret_file);
  if (options.worker.rack.empty()) {
    options.worker.rack = rack_from_scheduler();
    options.worker.is_rack_a_hint = !options.worker.rack.empty();
  }
  options.workers = given.workers_per_host;
  return run_on_host(list, std::move(options));
}

bool is_same_folder(const std::filesystem::path& one, const std::filesystem::path& other) {
  const auto resolved = [](const std::filesystem::path& folder) {
    return std::filesystem::weakly_canonical(std::filesystem::absolute(folder) / "") / "";
  };
  return !one.empty() && !other.empty() && resolved(one) == resolved(other);
}

/// Whether the job is not what this option asks for, in a way that changes the store that is acted
/// on, the result, or who can read the data. The other options only size or watch a job.
bool contradicts(const JobOptions& job, std::string_view name, const std::string& value) {
  if (name == "--dir") return !is_same_folder(value, job.folder);
  if (name == "--run") return value != job.worker.command.name;
  if (name == "--checkpoint") return !is_same_folder(value, job.worker.checkpoint.folder);
  if (name == "--from") return value != job.worker.checkpoint.from;
  if (name == "--tls") return !job.worker.tls;
  const bool is_start = name == "--resume" || name == "--resume-changed" || name == "--start-over";
  return is_start && job.worker.start == Start::plain;
}

/// One of our own commands takes a job's options only if it starts that job itself. As the program
/// of `run` it ignores them, so `drop --dir other` would drop an array of this store.
void refuse_contradictions(const JobOptions& job, const CLI::App& root) {
  const auto is_command = [&](const std::filesystem::path& file, const std::string& name) {
    const auto has_name = [&](const CLI::App* each) { return each->check_name(name); };
    return file.filename() == "epocharray" && !root.get_subcommands(has_name).empty() &&
           name != "run" && name != "status" && name != "report";
  };
  const auto end = job.program.end();
  for (auto word = std::adjacent_find(job.program.begin(), end, is_command);
       word != end && *word != "--"; ++word) {
    const size_t equals = word->find('=');
    const std::string name = word->substr(0, equals);
    const std::string next = word + 1 == end ? "" : word[1];
    if (contradicts(job, name, equals == std::string::npos ? next : word->substr(equals + 1))) {
      throw UsageError(
          fmt::format("{} is an option of the job, so give it to `run`, before --", name));
    }
  }
}

void complete(JobOptions& options, const CLI::App& root) {
  refuse_contradictions(options, root);
  name_command(options);
  // Another kind of start is the answer to what that option asks.
  if (options.worker.start != Start::plain) options.worker.ask_after_epoch = UINT64_MAX;
  if (const char* names = getenv("EPOCHARRAY_MAY_DIFFER"); names != nullptr && *names != '\0') {
    std::ranges::copy(CLI::detail::split(names, ','), std::back_inserter(options.may_differ));
  }
}

}  // namespace

Action define_run(CLI::App& app) {
  auto options = add_job_options(app, {.cache_bytes = Settings().cache_bytes, .threads = 1});
  options->quiet = false;
  options->program.clear();
  app.add_option("--port", options->worker.port,
                 fmt::format("The first port to listen on. Several hosts use {} and up: three for "
                             "the launcher, and one for each worker",
                             kDefaultPort))
      ->group("Cluster");
  // This gains a store back whose ledger is lost (not measured). It is off since hosts that are
  // left out could go on as a second store. Use it when an error advises it, and those hosts are
  // gone for good (journal/reopening.md).
  app.add_flag("--rebuild-ledger", options->rebuild_ledger,
               "First make a new ledger from the workers' disks; you vouch that every host that "
               "is not in --hosts is gone for good")
      ->group("Cluster");
  add_back_to_epoch_option(app, options->worker.back_to_epoch)
      ->needs("--rebuild-ledger")
      ->group("Cluster");
  // This gains the whole arrays of a store that has lost its ledger and both copies of some
  // records. It is off since a forgotten host looks the same, and may have a later commit. Use it
  // once no other disk is left (journal/bugs/intact-array-is-held-hostage.md).
  app.add_flag("--allow-missing-data", options->worker.allows_missing_data,
               "Rebuild the ledger although some records have no copy on these hosts")
      ->needs("--rebuild-ledger")
      ->group("Cluster");
  // This gains a start that can't repeat phases which the operator does not know of. It is off
  // since a run that is over is then not begun again unasked. Use it as a launcher prints it
  // (journal/bugs/printed-command-guesses-whether-to-resume.md).
  app.add_option("--ask-after-epoch", options->worker.ask_after_epoch,
                 "If a run of this command has saved a later epoch, change nothing, and ask for "
                 "--resume or --start-over")
      ->check(not_negative())
      ->group("Cluster");
  // This lets in a host, or a resume, that differs harmlessly (no gain was measured). It is off
  // since a difference that the program reads would mix two jobs. Use it for what a refusal names,
  // if the answer does not depend on that
  // (journal/bugs/host-with-another-environment-joins-the-job.md).
  add_names_option(app, "--may-differ", options->may_differ,
                   "Variables and files that need not be those of the job, or of the resumed run");
  app.get_option("--may-differ")->group("Cluster");
  auto hosts = std::make_shared<HostOptions>();
  add_host_options(app, *hosts, *options);
  add_words(app, "PROGRAM", options->program, "After --: what each worker runs");
  app.footer(kExamples);
  return [&app, options, hosts] {
    hold_back_usr1();
    const auto asks_for_several = [](const CLI::Option* option) {
      return option->get_group() == kSeveralHosts && option->count() != 0;
    };
    const bool is_on_one_host =
        app.get_options(std::function<bool(CLI::Option*)>(asks_for_several)).empty();
    if (app.count("--tls") == 0) options->worker.tls = !is_on_one_host;
    const auto began = std::chrono::system_clock::now();
    const HostList list = is_on_one_host ? HostList() : list_hosts(*hosts);
    try {
      complete(*options, *app.get_parent());
      return is_on_one_host ? run_locally(*options) : run_among_hosts(list, *hosts, *options);
    } catch (const std::exception&) {
      const std::filesystem::path dir = options->folder;
      note_early_refusal(*options, is_on_one_host ? dir : dir / list.self, began);
      throw;
    }
  };
}

}  // namespace epocharray::cli
