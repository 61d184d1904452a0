// `epocharray-parquet`: reads and writes Parquet for the worker that has started it, through a
// socket on its standard input. It is a process of its own because Arrow brings its own libstdc++,
// OpenSSL, Abseil and Protobuf, which can't share a process with the system's (journal/parquet.md).
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <map>

#include "dataflow/parquet/requests.h"

namespace wire = epocharray::parquet_link;

int main() try {
  // Signals to a whole job are for its workers. This process ends when its socket does.
  for (const int number : {SIGINT, SIGTERM, SIGUSR1}) std::signal(number, SIG_IGN);
  closefrom(STDERR_FILENO + 1);
  const std::map<std::string, wire::Message (*)(const wire::Message&)> requests{
      {"describe", wire::describe},
      {"measure", wire::measure},
      {"read", wire::read},
      {"encode", wire::encode},
      {"conclude", wire::conclude}};
  while (const auto request = wire::receive_message(STDIN_FILENO)) {
    wire::Message answer;
    try {
      answer = requests.at(request->head.at("do"))(*request);
    } catch (const std::exception& error) {
      answer = {{{"error", error.what()}}};
    }
    if (!wire::send_message(STDIN_FILENO, std::move(answer))) break;
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "epocharray-parquet: %s\n", error.what());
  return 1;
}
