#include "dataflow/formats/parquet_processes.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>

#include "epocharray/errors.hpp"

namespace epocharray::dataflow {
namespace {

constexpr char kProgram[] = "epocharray-parquet";

/// Beside this program, or else a name for the PATH.
std::string find_program() {
  std::error_code unknown;
  const auto beside =
      std::filesystem::read_symlink("/proc/self/exe", unknown).parent_path() / kProgram;
  return access(beside.c_str(), X_OK) == 0 ? beside.string() : kProgram;
}

}  // namespace

struct ParquetProcesses::Process {
  explicit Process(const std::string& origin) {
    std::array<int, 2> ends{-1, -1};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
      throw UsageError(fmt::format("{}: can't start {}: {}", origin, kProgram, strerror(errno)));
    socket = ends[0];
    std::string program = find_program(), pool = "ARROW_DEFAULT_MEMORY_POOL=system";
    // It gets none of the worker's variables, which may make it load other libraries.
    const std::array<char*, 2> words{program.data()}, variables{pool.data()};
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, ends[1], STDIN_FILENO);
    const int error =
        posix_spawnp(&id, words[0], &actions, nullptr, words.data(), variables.data());
    posix_spawn_file_actions_destroy(&actions);
    close(ends[1]);
    if (error == 0) return;
    close(socket);
    if (error != ENOENT)
      throw UsageError(fmt::format("{}: can't start {}: {}", origin, program, strerror(error)));
    throw UsageError(fmt::format(
        "{}: Parquet needs {}, beside `epocharray` or on the PATH, and that needs Apache Arrow. "
        "Install micromamba, and run `make` again. Or install conda-forge's libparquet in some "
        "FOLDER, and run `make ARROW=FOLDER`",
        origin, kProgram));
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() {
    shutdown(socket, SHUT_RDWR);  // A fork of this process may have the socket too.
    close(socket);
    while (waitpid(id, nullptr, 0) < 0 && errno == EINTR) continue;
  }

  pid_t id = 0;
  int socket = -1;
  std::uint64_t position = 0;
};

ParquetProcesses::ParquetProcesses() = default;
ParquetProcesses::~ParquetProcesses() = default;

std::unique_ptr<ParquetProcesses::Process> ParquetProcesses::take_idle(
    std::uint64_t position) const {
  const std::lock_guard lock(mutex_);
  // For one that is past the position, the difference wraps around.
  const auto nearest = std::ranges::min_element(
      idle_, {}, [&](const auto& process) { return position - process->position; });
  if (nearest == idle_.end()) return nullptr;
  std::unique_ptr<Process> process = std::move(*nearest);
  idle_.erase(nearest);
  return process;
}

parquet_link::Message ParquetProcesses::ask(const std::string& origin,
                                            parquet_link::Message request,
                                            std::uint64_t position) const {
  std::unique_ptr<Process> process = take_idle(position);
  if (!process) process = std::make_unique<Process>(origin);
  std::optional<parquet_link::Message> answer;
  if (send_message(process->socket, std::move(request)))
    answer = parquet_link::receive_message(process->socket);
  if (!answer)
    throw UsageError(fmt::format("{}: {} has ended without an answer", origin, kProgram));
  process->position = position;
  const std::lock_guard lock(mutex_);
  idle_.push_back(std::move(process));
  if (answer->head.contains("error"))
    throw UsageError(fmt::format("{}: {}", origin, answer->head["error"].get<std::string>()));
  return std::move(*answer);
}

}  // namespace epocharray::dataflow
