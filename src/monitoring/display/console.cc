#include "monitoring/display/console.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <mutex>

#include "base/files.h"

namespace epocharray::monitoring {
namespace {

constexpr const char* kEraseToEndOfLine = "\x1b[K";
constexpr size_t kUsualColumns = 80;

// A process has one terminal.
std::mutex g_mutex;
std::string g_bar;
int g_output_error = 0;

void draw(const std::string& bar) { write_all(STDERR_FILENO, "\r" + bar + kEraseToEndOfLine); }

}  // namespace

void print_line(int descriptor, std::string line) {
  line += '\n';
  const std::lock_guard lock(g_mutex);
  if (!g_bar.empty()) draw("");
  if (!write_all(descriptor, line) && descriptor == STDOUT_FILENO) {
    g_output_error = errno;
    write_all(STDERR_FILENO, line);
  }
  if (!g_bar.empty()) draw(g_bar);
}

std::optional<std::string> check_standard_output() {
  const std::lock_guard lock(g_mutex);
  if (std::fflush(stdout) != 0) g_output_error = errno;
  if (std::ferror(stdout) != 0 && g_output_error == 0) g_output_error = EIO;
  // A network file system tells of a full quota only when a descriptor of the file is closed.
  if (const int copy = dup(STDOUT_FILENO); copy >= 0 && close(copy) != 0) g_output_error = errno;
  if (g_output_error == 0) return std::nullopt;
  return std::string("can't write to standard output: ") + strerror(g_output_error);
}

void announce(LogLevel level, std::string_view message) {
  if (auto line = format_log_line(level, message)) print_line(STDERR_FILENO, std::move(*line));
}

void show_bar(std::string bar) {
  const std::lock_guard lock(g_mutex);
  if (bar != g_bar) draw(bar);
  g_bar = std::move(bar);
}

std::optional<size_t> bar_columns() {
  const char* kind = getenv("TERM");
  winsize size{};
  if (kind == nullptr || kind == std::string_view("dumb") ||
      tcgetpgrp(STDERR_FILENO) != getpgrp() || ioctl(STDERR_FILENO, TIOCGWINSZ, &size) != 0) {
    return std::nullopt;
  }
  // Some terminals start a new line once the last column is written.
  return (size.ws_col != 0 ? size.ws_col : kUsualColumns) - 1;
}

}  // namespace epocharray::monitoring
