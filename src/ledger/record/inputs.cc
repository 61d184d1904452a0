#include "ledger/record/inputs.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/hash.h"

namespace epocharray {
namespace {

using Entries = google::protobuf::RepeatedField<uint64_t>;

uint32_t key_for(std::string_view name) {
  return checksum(std::as_bytes(std::span(name.substr(0, name.find(Inputs::kBeforePath)))));
}
uint32_t key_of(uint64_t entry) { return static_cast<uint32_t>(entry >> 32); }
uint32_t digest_of(uint64_t entry) { return static_cast<uint32_t>(entry); }
uint64_t entry_of(uint32_t key, uint32_t digest) { return uint64_t{key} << 32 | digest; }

std::optional<uint32_t> look_up(const Entries& entries, uint32_t key) {
  const auto found = std::lower_bound(entries.begin(), entries.end(), entry_of(key, 0));
  if (found == entries.end() || key_of(*found) != key) return std::nullopt;
  return digest_of(*found);
}

/// Nothing unless both have the key.
std::optional<bool> has_same(const Entries& a, const Entries& b, uint32_t key) {
  if (!look_up(a, key) || !look_up(b, key)) return std::nullopt;
  return look_up(a, key) == look_up(b, key);
}

/// A variable that only one side has is a difference. Such a file is none: the job may have
/// written it, or only rank 0 may need it.
std::set<uint32_t> differing_keys(const wire::Inputs& a, const wire::Inputs& b) {
  std::set<uint32_t> keys;
  const auto compare = [&](const Entries& own, const Entries& others, bool is_needed) {
    for (const uint64_t entry : own) {
      const uint32_t key = key_of(entry);
      const std::optional<uint32_t> other = look_up(others, key);
      if (look_up(own, key) == Inputs::kMayDiffer || other == Inputs::kMayDiffer) continue;
      if (other ? other != look_up(own, key) : is_needed) keys.insert(key);
    }
  };
  compare(a.variables(), b.variables(), !b.variables().empty());
  compare(b.variables(), a.variables(), !a.variables().empty());
  compare(a.files(), b.files(), false);
  // A large file's time counts only for want of a digest of all its bytes. Its sample always does.
  for (const uint64_t entry : a.files()) {
    const uint32_t key = key_of(entry);
    if (!look_up(b.files(), key)) continue;
    const std::optional<bool> is_same = has_same(a.contents(), b.contents(), key);
    if (is_same == true) keys.erase(key);
    if (is_same == false || has_same(a.samples(), b.samples(), key) == false) keys.insert(key);
  }
  return keys;
}

uint64_t entry_in(const wire::Inputs& inputs, uint32_t key) {
  const uint32_t variable = look_up(inputs.variables(), key).value_or(Inputs::kAbsent);
  return entry_of(key, look_up(inputs.files(), key).value_or(variable));
}

/// Some variables are compared as files are. Our own commands have only one such, and no variables.
bool has_other_bytes(const wire::Inputs& job, const wire::Inputs& host, uint32_t key) {
  return look_up(job.files(), key) && !job.variables().empty() && !look_up(job.variables(), key) &&
         (has_same(job.contents(), host.contents(), key) == false ||
          has_same(job.samples(), host.samples(), key) != true);
}

void let_differ(Entries& entries, uint32_t key) {
  entries.erase(std::remove_if(entries.begin(), entries.end(),
                               [&](uint64_t entry) { return key_of(entry) == key; }),
                entries.end());
  entries.Add(entry_of(key, Inputs::kMayDiffer));
  std::sort(entries.begin(), entries.end());
}

}  // namespace

wire::Inputs encode_inputs(const Inputs& inputs) {
  wire::Inputs encoded;
  encoded.set_folders(inputs.folders);
  encoded.set_previous_job(inputs.previous_job);
  for (const auto& [name, digest] : inputs.left_behind) {
    encoded.add_left_behind(entry_of(key_for(name), digest));
  }
  const auto encode = [&](const Inputs::Digests& digests, Entries& entries) {
    for (const auto& [name, digest] : digests) {
      entries.Add(entry_of(key_for(name), digest));
    }
    std::sort(entries.begin(), entries.end());
  };
  encode(inputs.variables, *encoded.mutable_variables());
  encode(inputs.files, *encoded.mutable_files());
  encode(inputs.contents, *encoded.mutable_contents());
  encode(inputs.samples, *encoded.mutable_samples());
  for (const Inputs::Digests* digests : {&inputs.variables, &inputs.files}) {
    for (const auto& [name, digest] : *digests) encoded.add_names(name);
  }
  return encoded;
}

void inherit_inputs(wire::Inputs& job, const wire::Inputs& run) {
  if (run.variables().empty()) return;  // Its files were not noted.
  const wire::Inputs own = job;
  const bool is_like_run = agree(own, run);
  if (is_like_run) job = run;
  Entries& files = *job.mutable_files();
  const auto is_output = [&](uint64_t entry) { return !look_up(run.files(), key_of(entry)); };
  files.erase(std::remove_if(files.begin(), files.end(), is_output), files.end());
  for (const std::string& name : own.names()) {
    const uint32_t key = key_for(name);
    const std::optional<uint32_t> digest = look_up(own.files(), key);
    const bool is_module = name.find(Inputs::kBeforePath) != std::string::npos;
    if (!is_module || !digest || look_up(run.files(), key)) continue;
    files.Add(entry_of(key, *digest));
    if (is_like_run) job.add_names(name);
  }
  std::sort(files.begin(), files.end());
}

std::vector<std::string> files_outside(const wire::Inputs& job, const Inputs& own) {
  std::vector<std::string> names;
  for (const auto& [name, digest] : own.files) {
    if (!look_up(job.files(), key_for(name))) names.push_back(name);
  }
  return names;
}

bool agree(const wire::Inputs& a, const wire::Inputs& b) { return differing_keys(a, b).empty(); }

std::string differences(const wire::Inputs& a, const wire::Inputs& b) {
  std::set<uint32_t> keys = differing_keys(a, b);
  std::set<std::string> names;
  for (const wire::Inputs* inputs : {&b, &a}) {
    for (const std::string& name : inputs->names()) {
      if (keys.erase(key_for(name)) != 0)
        names.insert(name.substr(name.find(Inputs::kBeforePath) + 1));
    }
  }
  return fmt::format("{}", fmt::join(names, ","));
}

void allow_own_inputs(wire::Inputs& job, std::span<const wire::Inputs* const> hosts) {
  std::set<uint64_t> previous_jobs, left_behind;
  for (const wire::Inputs* host : hosts) {
    previous_jobs.insert(host->previous_job());
    left_behind.insert(host->left_behind().begin(), host->left_behind().end());
  }
  if (previous_jobs.size() == 1 && !previous_jobs.contains(0)) left_behind.clear();

  std::map<uint32_t, bool> must_agree;
  for (const wire::Inputs* host : hosts) {
    for (const uint32_t key : differing_keys(job, *host)) {
      must_agree[key] |= has_other_bytes(job, *host, key) ||
                         left_behind.contains(entry_in(job, key)) ||
                         left_behind.contains(entry_in(*host, key));
    }
  }
  for (const auto& [key, must] : must_agree) {
    if (must) continue;
    let_differ(look_up(job.files(), key) ? *job.mutable_files() : *job.mutable_variables(), key);
  }
}

}  // namespace epocharray
