#include "launcher/link/command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <span>

#include "epocharray/errors.hpp"
#include "launcher/link/file_states.h"
#include "launcher/link/file_systems.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxShownBytes = 300;
constexpr size_t kMaxNameBytes = 100;
/// Beyond these numbers, the rest count as one.
constexpr size_t kMaxVariables = 512;
constexpr size_t kMaxFiles = 64;
constexpr size_t kMaxModules = 256;
/// So that a huge folder does not hold up the start.
constexpr size_t kMaxListed = 4096;

/// Patterns for what logins, terminals and batch systems set, and for what only steers the library.
/// In place of PATH, the program that it leads to is compared, and in place of the notes of modules
/// and conda, the variables that they set. Credentials expire, and even their digests are not kept.
constexpr std::string_view kVariablesOfLogins =
    "_ BASH_* BROWSER CHARSET COLORTERM DBUS_* DEBUGINFOD_URLS DISPLAY EDITOR ENV "
    "EPOCHARRAY_* GPG_* HISTCONTROL HISTFILE* HISTIGNORE HISTSIZE HISTTIMEFORMAT HOME HOSTNAME "
    "HOSTTYPE INFOPATH INPUTRC INVOCATION_ID JOURNAL_STREAM KRB5* LANG LANGUAGE LC_[ACIMNPT]* "
    "LESS* LOGNAME LS_COLORS LSCOLORS MAIL MAILTO MANPATH MOTD_SHOWN NO_COLOR OLDPWD PAGER PATH "
    "PROMPT_COMMAND PS[124] PWD SELINUX_* SHELL SHLVL SSH_* STY SUDO_* SYSTEMD_* TERM TERM_* "
    "TERMCAP TERMINFO TMPDIR TMUX* TZ USER USERNAME VISUAL VSCODE_* VTE_* WAYLAND_DISPLAY WINDOWID "
    "XAUTHORITY XDG_* "
    "__LMOD_* __MODULES_* _CE_* _LMFILES_ _ModuleTable* CONDA_EXE CONDA_PREFIX_* "
    "CONDA_PROMPT_MODIFIER CONDA_PYTHON_EXE CONDA_SHLVL LMOD_* LOADEDMODULES MODULEPATH* "
    "MODULES_CMD MODULESHOME VIRTUAL_ENV_PROMPT "
    "*_API_KEY *_ACCESS_KEY* *PASSWORD *_SECRET *_TOKEN "
    "*_VISIBLE_DEVICES ENVIRONMENT GPU_DEVICE_ORDINAL HFI_NO_* HYDRA_* I_MPI_HYDRA_* IPATH_NO_* "
    "OMPI_* ORTE_* PALS_* PBS_* PMI_* PMIX_* PRTE_* SBATCH_* SLINGSHOT_* SLURM* SRUN_* "
    "ZE_AFFINITY_MASK";
/// A study could use these names too. So each is left out only where the variable before it shows
/// that screen, LSF or Grid Engine has set it.
constexpr std::pair<const char*, std::string_view> kVariablesOfTools[] = {
    {"STY", "WINDOW"},
    {"LSF_ENVDIR", "LS_EXEC* LS_JOBPID LS_SUBCWD LSB_* LSF_*"},
    {"SGE_ROOT", "JOB_ID JOB_NAME JOB_SCRIPT PE_HOSTFILE QUEUE REQUEST RESTARTED SGE_* TMP"}};
/// And these only with such values: a host's name, and a terminal's size.
constexpr std::string_view kSettingsOfLogins =
    "HOST=* REMOTEHOST=* COLUMNS=[1-9][0-9] COLUMNS=[1-9][0-9][0-9] "
    "LINES=[1-9][0-9] LINES=1[0-9][0-9]";
/// These are among them, but the tasks of a job array take their parameters from them.
constexpr std::string_view kVariablesOfTasks =
    "SLURM_ARRAY_TASK_ID PBS_ARRAY_INDEX PBS_ARRAYID LSB_JOBINDEX SGE_TASK_ID";
constexpr std::string_view kOptionsOfOutputs = "-o --out --out[-_dfp]* --log --log[-_df]*";

bool matches(const std::string& name, std::string_view patterns) {
  const std::vector<std::string> list = absl::StrSplit(std::string(patterns), ' ');
  return std::ranges::any_of(
      list, [&](const std::string& each) { return fnmatch(each.c_str(), name.c_str(), 0) == 0; });
}

bool is_input(const std::string& name, const std::string& value) {
  const auto is_of_tool = [&](const auto& tool) {
    return getenv(tool.first) != nullptr && matches(name, tool.second);
  };
  if (matches(name, kVariablesOfTasks)) return true;
  if (!matches(value, "*=*") && matches(name + '=' + value, kSettingsOfLogins)) return false;
  return !matches(name, kVariablesOfLogins) && std::ranges::none_of(kVariablesOfTools, is_of_tool);
}

/// Messages have one line.
std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return text;
}

uint64_t digest_of(std::span<const std::string> words) {
  std::string text;
  for (const std::string& word : words) text += word + '\0';
  return digest_of_text(text);
}

/// The names of inputs, and texts that change when they do.
using States = std::map<std::string, std::string>;

std::string short_digest(const std::string& text) { return std::to_string(digest_of({&text, 1})); }

/// Keeps the first `limit` of them, and one named `rest` for all others.
States at_most(size_t limit, States states, const std::string& rest) {
  if (states.size() <= limit) return states;
  const auto first = std::next(states.begin(), std::ptrdiff_t(limit));
  std::string joined;
  for (auto each = first; each != states.end(); ++each) joined += each->first + '\0' + each->second;
  states.erase(first, states.end());
  states[rest] = short_digest(joined);
  return states;
}

uintmax_t max_read_bytes_of(const fs::path& file) {
  return access(file.c_str(), X_OK) == 0 ? kMaxProgramBytes : kMaxReadBytes;
}

std::string state_of_input(const fs::path& file) {
  return state_of_file(file, max_read_bytes_of(file));
}

/// The environment, as changed by a wrapper `env NAME=VALUE`, and the working folder as PWD.
States variables_of(const JobOptions& options) {
  States variables;
  const auto assign = [&](const std::string& text) {
    const auto [name, value] =
        std::pair<std::string, std::string>(absl::StrSplit(text, absl::MaxSplits('=', 1)));
    if (is_input(name, value)) variables[name] = value;
  };
  for (char** each = environ; *each != nullptr; ++each) assign(*each);
  bool follows_env = false;
  for (const std::string& word : options.program) {
    if (follows_env && matches(word, "[!-]*=*")) {
      assign(word);
    } else if (!word.starts_with('-')) {
      follows_env = matches(word, "env */env");
    }
  }
  std::error_code ignored;
  variables = at_most(kMaxVariables, std::move(variables), "more-variables");
  variables["PWD"] = fs::current_path(ignored);
  return variables;
}

std::set<std::string> files_named_by(const std::vector<std::string>& words) {
  std::set<std::string> files;
  std::error_code ignored;
  for (const std::string& path : paths_in(words)) {
    if (fs::is_regular_file(path, ignored)) files.insert(path);
  }
  return files;
}

/// The program, and the files that its arguments name.
States files_of(const std::vector<std::string>& words) {
  States files;
  for (const std::string& path : files_named_by(words)) files[path] = state_of_input(path);
  files = at_most(kMaxFiles, std::move(files), "more-files");
  files[words.front()] = state_of_input(find_program(words.front()));
  return files;
}

uint32_t digest_of_input(const std::string& state) { return uint32_t(digest_of({&state, 1})) | 1; }

bool is_large(const fs::path& file) {
  std::error_code error;
  return fs::file_size(file, error) > max_read_bytes_of(file) && !error;
}

/// Notes the bytes and the stamps of the `files` that count as the input `name`, if one is large.
void add_bytes(const std::string& name, const std::set<fs::path>& files, uintmax_t& bytes_left,
               Inputs& inputs) {
  if (!inputs.files.contains(name) || std::ranges::none_of(files, is_large)) return;
  std::string contents, stamps;
  bool is_whole = true;
  for (const fs::path& file : files) {
    std::optional<std::string> bytes;
    if (!is_large(file)) {
      bytes = state_of_input(file);
    } else if (may_read(file, bytes_left)) {
      bytes = state_of_bytes(file);
    }
    is_whole = is_whole && bytes;
    contents += bytes.value_or("");
    stamps += !bytes || (is_large(file) && is_on_network(file)) ? stamp_of(file) : *bytes;
  }
  if (is_whole) inputs.contents[name] = digest_of_input(contents);
  if (stamps != contents || !is_whole) inputs.stamps[name] = digest_of_input(stamps);
}

void add_bytes_of_large_files(const JobOptions& options, Inputs& inputs) {
  uintmax_t bytes_left = kMaxNetworkBytes;
  const std::string& program = options.program.front();
  add_bytes(name_of_input(program), {find_program(program)}, bytes_left, inputs);
  std::set<fs::path> rest;
  size_t count = 0;
  for (const std::string& path : files_named_by(options.program)) {
    if (count++ < kMaxFiles) {
      add_bytes(name_of_input(path), {path}, bytes_left, inputs);
    } else {
      rest.insert(path);
    }
  }
  add_bytes("more-files", rest, bytes_left, inputs);
}

/// For each folder that the arguments name, a digest of its files' names, sizes and times.
Inputs::Digests folders_named_by(const std::vector<std::string>& words) {
  Inputs::Digests folders;
  for (const std::string& path : paths_in(words)) {
    std::error_code error;
    if (!fs::is_directory(path, error) || folders.size() == kMaxFiles) continue;
    std::vector<std::string> files;
    for (fs::directory_iterator each(path, error); each != end(each) && files.size() < kMaxListed;
         each.increment(error)) {
      files.push_back(each->path().string() + size_and_time(*each));
    }
    if (files.size() == kMaxListed) files.push_back(size_and_time(path));
    std::ranges::sort(files);
    folders[name_of_input(path)] = files.empty() ? Inputs::kAbsent : uint32_t(digest_of(files)) | 1;
  }
  return folders;
}

Inputs inputs_of_program(const JobOptions& options, const std::string& host) {
  Inputs inputs;
  for (const auto& [name, digest] : folders_named_by(options.program)) {
    inputs.folders += digest;
    // An empty folder is waiting for output.
    if (digest != Inputs::kAbsent) inputs.files[name] = Inputs::kFolder;
  }
  const bool is_named = !options.worker.command.name.empty();
  for (const auto& [name, value] : variables_of(options)) {
    const bool is_dir = !value.empty() && value == options.folder;
    (is_named ? inputs.own_variables : inputs.variables)[name_of_input(name)] =
        is_dir || value == host ? Inputs::kMayDiffer : digest_of_input(value);
    // It may be set only for a resume. So it is compared as a file is, where both have it.
    if (is_dir && !is_named) inputs.files[name_of_input(name)] = digest_of_input(value);
  }
  if (is_named) inputs.variables["PWD"] = inputs.own_variables["PWD"] = Inputs::kMayDiffer;
  for (const auto& [name, state] : files_of(options.program)) {
    inputs.files[name_of_input(name)] = digest_of_input(state);
  }
  return inputs;
}

/// Our own commands take nothing from the environment, and check their files themselves. But a host
/// that looks for those in another working folder would make the whole job fail.
Inputs inputs_of_own_command(const JobOptions& options) {
  const auto is_relative_file = [](const std::string& word) {
    const std::string value = word.substr(word.find('=') + 1);
    double number = 0;  // Such as 1.e-3
    return matches(value, "[!/]*.[a-zA-Z]*") && !absl::SimpleAtod(value, &number);
  };
  if (!options.is_on_several_hosts || std::ranges::none_of(options.command, is_relative_file))
    return {};
  return {.files = {{"PWD", digest_of_input(variables_of(options).at("PWD"))}}};
}

std::string shown(std::span<const std::string> words) {
  std::string text = fmt::format("{}", fmt::join(words, " "));
  if (text.size() > kMaxShownBytes) text.replace(kMaxShownBytes, std::string::npos, "...");
  return printable(text);
}

}  // namespace

std::string name_of_input(std::string text) {
  std::ranges::replace(text, ',', '?');
  return printable(text.substr(text.size() - std::min(text.size(), kMaxNameBytes)));
}

std::vector<std::string> paths_in(const std::vector<std::string>& words) {
  std::vector<std::string> paths;
  bool is_output = false;
  for (const std::string& word : std::span(words).subspan(1)) {
    if (!is_output) paths.push_back(word);
    const size_t equals = word.find('=');
    const bool is_joined = equals != std::string::npos;
    is_output = !is_joined && matches(word, kOptionsOfOutputs);
    const std::string option =
        (word.starts_with('-') ? "" : "--") + absl::AsciiStrToLower(word.substr(0, equals));
    if (is_joined && !matches(option, kOptionsOfOutputs)) paths.push_back(word.substr(equals + 1));
  }
  // /dev/stdout may lead to the launcher's own log.
  std::erase_if(paths, [](const auto& path) { return matches(path, "/dev/stdout /dev/stderr"); });
  return paths;
}

bool is_of_system(const fs::path& file) {
  return matches(file, "/usr/* /lib* /bin/* /sbin/*") && !matches(file, "/usr/local/*");
}

fs::path find_program(const std::string& name) {
  const char* path = getenv("PATH");
  if (path == nullptr || name.find('/') != std::string::npos) return name;
  for (const auto folder : absl::StrSplit(path, ':')) {
    const fs::path file = fs::path(std::string(folder)) / name;
    if (access(file.c_str(), X_OK) == 0) return file;
  }
  return name;
}

Command describe_command(const JobOptions& options) {
  const bool is_own = !options.command.empty();
  const std::span words(is_own ? options.command : options.program);
  Command command{.name = options.worker.command.name, .words = shown(words), .is_own = is_own};
  if (!command.name.empty() && !is_own) return command;
  const size_t to_resume = options.words_to_resume != 0 ? options.words_to_resume : words.size();
  command.digest = digest_of(words);
  command.resume_digest = digest_of(words.first(to_resume));
  return command;
}

std::vector<std::string> arguments_of_process() {
  std::ifstream file("/proc/self/cmdline");
  std::vector<std::string> words;
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

void leave_out_wrappers(Settings& worker, std::vector<std::string> program) {
  if (program.empty()) throw UsageError("--run needs /proc, to read the program's arguments");
  std::set<std::string> files{name_of_input(program.front()), "more-files"};
  for (const std::string& path : paths_in(program)) files.insert(name_of_input(path));
  std::erase_if(worker.inputs.files, [&](const auto& file) { return !files.contains(file.first); });
  // A wrapper may start the program by its whole path, which need not be that of other hosts.
  program.front() = fs::path(program.front()).filename();
  worker.command.digest = worker.command.resume_digest = digest_of(program);
  worker.command.words = shown(program);
}

Inputs describe_inputs(const JobOptions& options, const std::string& host) {
  if (options.program.empty()) return {};
  Inputs inputs =
      options.command.empty() ? inputs_of_program(options, host) : inputs_of_own_command(options);
  for (const std::string& name : options.may_differ) {
    if (!inputs.variables.empty()) inputs.variables[name_of_input(name)] = Inputs::kMayDiffer;
    if (!inputs.own_variables.empty())
      inputs.own_variables[name_of_input(name)] = Inputs::kMayDiffer;
    inputs.files.erase(name_of_input(name));
  }
  inputs.may_differ = options.may_differ;
  const KeptStates kept(fs::path(options.folder) / (options.is_on_several_hosts ? host : ""));
  add_bytes_of_large_files(options, inputs);
  return inputs;
}

void add_modules(Inputs& inputs, const Modules& modules) {
  if (inputs.variables.empty()) return;  // Nothing is compared.
  std::error_code ignored;
  const fs::path here = fs::current_path(ignored);
  std::set<fs::path> known;  // The names of --may-differ are among the variables.
  for (const Inputs::Digests* digests : {&inputs.variables, &inputs.files}) {
    for (const auto& [name, digest] : *digests) known.insert((here / name).lexically_normal());
  }
  States states;
  for (const auto& [name, path] : modules) {
    const fs::path file = (here / path).lexically_normal();
    if (!known.insert(file).second || !fs::is_regular_file(file, ignored)) continue;
    const std::string relative = file.lexically_relative(here);
    const std::string place = name_of_input(relative.starts_with("../") ? file.string() : relative);
    if (!inputs.variables.contains(place))
      states[short_digest(name) + Inputs::kBeforePath + place] =
          state_of_file(file, kMaxProgramBytes);
  }
  for (const auto& [name, state] : at_most(kMaxModules, std::move(states), "more-modules")) {
    if (!inputs.variables.contains(name)) inputs.files.emplace(name, digest_of_input(state));
  }
}

}  // namespace epocharray
