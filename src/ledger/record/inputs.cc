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
  // A large file goes by its bytes if both sides have read them, and else by its stamp. Its time
  // counts only if one side has neither, as in a run that version 0.3 began.
  const auto has_bytes_or_stamp = [](const wire::Inputs& inputs, uint32_t key) {
    return look_up(inputs.contents(), key) || look_up(inputs.stamps(), key);
  };
  for (const uint64_t entry : a.files()) {
    const uint32_t key = key_of(entry);
    if (!look_up(b.files(), key) || !has_bytes_or_stamp(a, key) || !has_bytes_or_stamp(b, key))
      continue;
    const std::optional<bool> has_same_bytes = has_same(a.contents(), b.contents(), key);
    if (has_same_bytes.value_or(has_same(a.stamps(), b.stamps(), key).value_or(false))) {
      keys.erase(key);
    } else {
      keys.insert(key);
    }
  }
  return keys;
}

uint64_t entry_in(const wire::Inputs& inputs, uint32_t key) {
  const uint32_t variable = look_up(inputs.variables(), key).value_or(Inputs::kAbsent);
  return entry_of(key, look_up(inputs.files(), key).value_or(variable));
}

/// Some variables are compared as files are. Our own commands have only one such, and no variables.
bool is_file(const wire::Inputs& job, uint32_t key) {
  return look_up(job.files(), key) && !job.variables().empty() && !look_up(job.variables(), key);
}

void let_differ(Entries& entries, uint32_t key) {
  entries.erase(std::remove_if(entries.begin(), entries.end(),
                               [&](uint64_t entry) { return key_of(entry) == key; }),
                entries.end());
  entries.Add(entry_of(key, Inputs::kMayDiffer));
  std::sort(entries.begin(), entries.end());
}

/// A named run's `own_variables`, to be compared as other runs' variables are.
wire::Inputs own_variables_of(const wire::Inputs& inputs) {
  wire::Inputs variables;
  *variables.mutable_variables() = inputs.own_variables();
  return variables;
}

/// The host that wrote to a folder last knows all that the run has written there, and the others
/// may not. So a folder has changed only if none of the hosts that see it finds it the same.
bool has_folder_changed(uint64_t run, uint32_t name, std::span<const wire::Inputs* const> hosts) {
  std::map<uint64_t, bool> is_same_at;
  for (const wire::Inputs* host : hosts) {
    for (const wire::FolderCheck& check : host->folder_checks()) {
      if (check.run() == run && check.name() == name) is_same_at[check.place()] |= check.is_same();
    }
  }
  return is_same_at.empty() ||
         std::ranges::any_of(is_same_at, [](const auto& place) { return !place.second; });
}

/// As a value for --may-differ. Only a registration lacks the names of its inputs.
std::string names_of(std::set<uint32_t> keys, const wire::Inputs& a, const wire::Inputs& b) {
  std::set<std::string> names;
  for (const wire::Inputs* inputs : {&b, &a}) {
    for (const std::string& name : inputs->names()) {
      if (keys.erase(key_for(name)) != 0)
        names.insert(name.substr(name.find(Inputs::kBeforePath) + 1));
    }
  }
  return fmt::format("{}", fmt::join(names, ","));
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
  encode(inputs.stamps, *encoded.mutable_stamps());
  encode(inputs.own_variables, *encoded.mutable_own_variables());
  for (const Inputs::Digests* digests : {&inputs.variables, &inputs.files, &inputs.own_variables}) {
    for (const auto& [name, digest] : *digests) encoded.add_names(name);
  }
  for (const FolderCheck& check : inputs.folder_checks) {
    wire::FolderCheck& each = *encoded.add_folder_checks();
    each.set_run(check.run);
    each.set_name(key_for(check.name));
    each.set_place(check.place);
    each.set_is_same(check.is_same);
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

std::vector<std::string> folders_to_compare(const wire::Inputs& job, const Inputs& own) {
  std::vector<std::string> names;
  for (const std::string& name : job.names()) {
    const auto variable = own.variables.find(name);
    if (look_up(job.files(), key_for(name)) == Inputs::kFolder &&
        (variable == own.variables.end() || variable->second != Inputs::kMayDiffer))
      names.push_back(name);
  }
  return names;
}

bool agree(const wire::Inputs& a, const wire::Inputs& b) { return differing_keys(a, b).empty(); }

std::string differences(const wire::Inputs& a, const wire::Inputs& b) {
  return names_of(differing_keys(a, b), a, b);
}

std::optional<std::string> changes_since(const wire::Run& run,
                                         std::span<const wire::Inputs* const> hosts) {
  const wire::Inputs& first = *hosts.front();
  std::set<uint32_t> keys;
  for (const wire::Inputs* host : hosts)
    keys.merge(differing_keys(own_variables_of(run.inputs()), own_variables_of(*host)));
  for (const uint64_t entry : run.inputs().files()) {
    const uint32_t key = key_of(entry);
    if (digest_of(entry) == Inputs::kFolder &&
        look_up(first.variables(), key) != Inputs::kMayDiffer &&
        has_folder_changed(run.id(), key, hosts))
      keys.insert(key);
  }
  if (keys.empty()) return std::nullopt;
  return names_of(keys, run.inputs(), first);
}

void share_variables(wire::Inputs& job, std::span<const wire::Inputs* const> hosts) {
  const wire::Inputs& first = *hosts.front();
  *job.mutable_own_variables() = first.own_variables();
  for (const wire::Inputs* host : hosts) {
    for (const uint32_t key : differing_keys(own_variables_of(job), own_variables_of(*host)))
      let_differ(*job.mutable_own_variables(), key);
  }
  for (const std::string& name : first.names()) {
    if (std::ranges::count(job.names(), name) == 0) job.add_names(name);
  }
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
      must_agree[key] |= is_file(job, key) || left_behind.contains(entry_in(job, key)) ||
                         left_behind.contains(entry_in(*host, key));
    }
  }
  for (const auto& [key, must] : must_agree) {
    if (must) continue;
    let_differ(look_up(job.files(), key) ? *job.mutable_files() : *job.mutable_variables(), key);
  }
}

}  // namespace epocharray
