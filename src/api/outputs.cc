#include "api/outputs.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "api/client.h"
#include "api/process_end.h"
#include "base/log.h"
#include "base/outputs.h"
#include "checkpoint/format/location.h"
#include "launcher/link/file_states.h"
#include "launcher/link/named_outputs.h"

namespace epocharray::detail {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBytesPerRead = 1 << 20;

fs::path log_in(const fs::path& checkpoints, uint64_t run) {
  return checkpoints / "outputs-of-runs" / std::to_string(run);
}

std::pair<uint64_t, uint64_t> size_and_checksum_of(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string piece(kBytesPerRead, '\0');
  uint64_t bytes = 0, sum = 0;
  while (const auto count = size_t(file.read(piece.data(), std::ssize(piece)).gcount())) {
    sum += weighted_sum(bytes, std::as_bytes(std::span(piece)).first(count));
    bytes += count;
  }
  return {bytes, sum};
}

}  // namespace

std::string Outputs::parameter_name(const Output& output) { return kOfOutput + output.path; }

wire::Parameter Outputs::parameter_for(const Output& output) {
  wire::Parameter parameter;
  parameter.set_name(parameter_name(output));
  parameter.set_value(fmt::format("{:d} {} {} {} {}", output.is_checked, output.bytes,
                                  output.checksum, digest_of_text(stamp_of(output.path)),
                                  output.name));
  return parameter;
}

void Outputs::log_replacement(const Output& output, uint64_t epoch) const try {
  if (checkpoints_.folder.empty()) return;
  // The line break comes first, since a crash may have cut the line before short.
  append_to_log(log_in(checkpoints_.folder, run_),
                fmt::format("\n{} {} {} {}", digest_of_text(output.path), epoch, output.bytes,
                            output.checksum));
} catch (const std::system_error& error) {
  write_log_line(LogLevel::warning,
                 fmt::format("a resume from the last checkpoint may refuse {}: {}", output.name,
                             error.what()));
}

void Outputs::log_naming(const Output& output, uint64_t epoch) const try {
  if (!checkpoints_.may_go_back) return;
  epocharray::log_naming(checkpoints_.folder, run_,
                         {output.path, output.bytes, output.begun_in_epoch, epoch});
} catch (const std::system_error& error) {
  write_log_line(LogLevel::warning,
                 fmt::format("if the job goes back to a checkpoint, {} is not moved aside: {}",
                             output.name, error.what()));
}

void Outputs::recall(const Metadata& metadata) {
  for (const auto& [path, value] : metadata.parameters_under(run_, kOfOutput)) {
    Recalled& output = recalled_[path];
    std::istringstream words(value);
    words >> output.is_checked >> output.saved.first >> output.saved.second >> output.stamp;
    std::getline(words.ignore(), output.name, '\0');
  }
}

void Outputs::read_log(uint64_t epoch) {
  std::map<uint64_t, Recalled*> by_digest;
  for (auto& [path, output] : recalled_) by_digest[digest_of_text(path)] = &output;
  for (const fs::path& folder : {fs::path(checkpoints_.folder),
                                 checkpoint::parse_checkpoint_path(checkpoints_.from).folder}) {
    std::ifstream log(folder.empty() || recalled_.empty() ? fs::path() : log_in(folder, run_));
    for (std::string line; std::getline(log, line);) {
      uint64_t digest = 0, logged_at = 0;
      Contents contents;
      if (std::istringstream(line) >> digest >> logged_at >> contents.first >> contents.second &&
          logged_at >= epoch && by_digest.contains(digest))
        by_digest.at(digest)->later.insert(contents);
    }
  }
}

bool Outputs::has_replaced(const Output& output) const {
  const auto found = recalled_.find(output.path);
  return found != recalled_.end() && output.is_checked && found->second.is_checked &&
         (!found->second.later.empty() ||
          found->second.saved != Contents(output.bytes, output.checksum));
}

void Outputs::check(int rank, int size, const std::function<bool(const std::string&)>& covers) {
  for (int index = 0; auto& [path, output] : recalled_) {
    if (index++ % size != rank || !output.is_checked || covers(path) ||
        is_declared_changed(output.name))
      continue;
    const std::string stamp = stamp_of(path);
    if (stamp.empty() || digest_of_text(stamp) == output.stamp) continue;
    const Contents found = size_and_checksum_of(path);
    if (found != output.saved && !output.later.contains(found)) {
      throw UsageError(why_output_is_refused(output.name, kHasOtherContents, "move it away"));
    }
    output.stamp = digest_of_text(stamp);  // So that frequent faults can't stall the check.
  }
}

void Client::check_outputs_after_replay() {
  if (rank_info_.was_under_way || runtime_.settings().start == Start::visit) return;
  runtime_.enter([&](Worker& worker) { outputs_.recall(phases_of(worker)); });
  outputs_.read_log(raw(epoch()));
  checks_after_replay_[kOfOutput] = [this](int rank, int size) {
    outputs_.check(rank, size,
                   [this](const std::string& path) { return checks_after_replay_.contains(path); });
  };
}

bool Client::publish_output(const Output& output, const std::function<bool()>& give_name) {
  const bool replaces = runtime_.enter([&](Worker& worker) {
    return phases_of(worker).parameter_of(rank_info_.run, Outputs::parameter_name(output)) !=
           nullptr;
  });
  if (replaces) outputs_.log_replacement(output, raw(epoch()));
  outputs_.log_naming(output, raw(epoch()));
  if (!give_name()) return false;
  const wire::Parameter parameter = Outputs::parameter_for(output);
  contribute({}, [&](Contribution& contribution) { contribution.set(parameter); });
  return true;
}

void Client::note_replayed_output(const Output& output) {
  if (outputs_.has_replaced(output)) checks_after_replay_.erase(output.path);
}

bool publish_output(const Output& output, const std::function<bool()>& give_name) {
  return own_client().publish_output(output, give_name);
}

void note_replayed_output(const Output& output) { own_client().note_replayed_output(output); }

bool has_published(const std::string& path) { return own_client().outputs().has(path); }

}  // namespace epocharray::detail
