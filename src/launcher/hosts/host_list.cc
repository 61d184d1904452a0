#include "launcher/hosts/host_list.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <charconv>
#include <set>

#include "epocharray/errors.hpp"
#include "launcher/link/job_options.h"
#include "platform/tcp/address.h"

namespace epocharray {
namespace {

namespace ip = boost::asio::ip;

[[noreturn]] void reject(std::string_view text) {
  throw UsageError(fmt::format("'{}' is not a list of hosts such as a,b,node[01-16]", text));
}

std::vector<std::string> split_outside_brackets(std::string_view text) {
  std::vector<std::string> parts(1);
  bool inside = false;
  for (const char c : text) {
    inside = c == '[' || (inside && c != ']');
    if (c == ',' && !inside) {
      parts.emplace_back();
    } else {
      parts.back() += c;
    }
  }
  return parts;
}

unsigned parse_number(std::string_view digits, std::string_view pattern) {
  unsigned number = 0;
  const char* const end = digits.data() + digits.size();
  const auto [rest, error] = std::from_chars(digits.data(), end, number);
  if (error != std::errc() || rest != end) reject(pattern);
  return number;
}

/// A name becomes a folder, and part of a certificate and of etcd's command line.
bool is_host_name(const std::string& name) {
  if (name.find(':') != std::string::npos) return tcp::literal_address(name).has_value();
  return !name.empty() && std::isalnum(static_cast<unsigned char>(name[0])) &&
         boost::all(name, boost::is_alnum() || boost::is_any_of(".-_"));
}

void expand(const std::string& pattern, std::vector<std::string>& hosts) {
  const size_t open = pattern.find('[');
  if (open == std::string::npos) {
    if (!is_host_name(pattern) || hosts.size() == kMaxWorkers) reject(pattern);
    hosts.push_back(pattern);
    return;
  }
  const size_t close = pattern.find(']', open);
  if (close == std::string::npos) reject(pattern);
  for (const std::string& range :
       split_outside_brackets(pattern.substr(open + 1, close - open - 1))) {
    const std::string from = range.substr(0, range.find('-'));
    const uint64_t first = parse_number(from, pattern);
    const uint64_t last = parse_number(range.substr(range.find('-') + 1), pattern);
    if (last < first) reject(pattern);
    for (uint64_t number = first; number <= last; ++number) {
      expand(fmt::format("{}{:0{}}{}", pattern.substr(0, open), number, from.size(),
                         pattern.substr(close + 1)),
             hosts);
    }
  }
}

/// Open MPI puts no list of hosts in the environment, but its daemon tells them through PMIx. The
/// library is loaded only here, so that nobody else needs it.
std::string hosts_from_pmix() {
  const char* job = getenv("PMIX_NAMESPACE");
  void* library = job != nullptr ? dlopen("libpmix.so.2", RTLD_NOW | RTLD_GLOBAL) : nullptr;
  if (library == nullptr) return "";
  const auto init = reinterpret_cast<int (*)(void*, void*, size_t)>(dlsym(library, "PMIx_Init"));
  const auto nodes =
      reinterpret_cast<int (*)(const char*, char**)>(dlsym(library, "PMIx_Resolve_nodes"));
  const auto finalize = reinterpret_cast<int (*)(void*, size_t)>(dlsym(library, "PMIx_Finalize"));
  if (!init || !nodes || !finalize || init(nullptr, nullptr, 0) != 0) return "";
  char* list = nullptr;
  std::string hosts = nodes(job, &list) == 0 && list != nullptr ? list : "";
  free(list);
  finalize(nullptr, 0);
  return hosts;
}

}  // namespace

bool has_local_address(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  for (const auto& entry :
       ip::tcp::resolver(context).resolve(host, "", ip::tcp::resolver::flags(), error)) {
    ip::tcp::socket socket(context);
    if (socket.open(entry.endpoint().protocol(), error)) continue;
    if (!socket.bind(entry.endpoint(), error)) return true;
  }
  return false;
}

size_t HostList::order() const { return std::ranges::find(hosts, self) - hosts.begin(); }

std::vector<std::string> expand_hosts(std::string_view text) {
  std::vector<std::string> hosts;
  for (const std::string& pattern : split_outside_brackets(text)) expand(pattern, hosts);
  std::set<std::string_view> seen;
  for (const std::string& host : hosts) {
    if (!seen.insert(host).second) throw UsageError(fmt::format("{} is listed twice", host));
  }
  return hosts;
}

std::vector<std::string> hosts_from_scheduler() {
  // Inside an allocation mpirun may use only some hosts, and its own step is not about our tasks.
  if (getenv("OMPI_COMM_WORLD_SIZE") != nullptr) {
    if (const std::string list = hosts_from_pmix(); !list.empty()) return expand_hosts(list);
  }
  for (const char* variable : {"SLURM_STEP_NODELIST", "SLURM_JOB_NODELIST"}) {
    if (const char* list = getenv(variable)) return expand_hosts(list);
  }
  throw UsageError("--hosts is needed, except under Slurm's srun or Open MPI's mpirun");
}

std::string rack_from_scheduler() {
  // Such as "top.leaf3.node17" and "switch.switch.node". A node's name may have dots of its own.
  const char* address = getenv("SLURM_TOPOLOGY_ADDR");
  const char* pattern = getenv("SLURM_TOPOLOGY_ADDR_PATTERN");
  if (address == nullptr || pattern == nullptr) return "";
  std::vector<std::string> names;
  boost::split(names, std::string(address), boost::is_any_of("."));
  const size_t levels = std::ranges::count(std::string_view(pattern), '.');
  if (levels == 0 || levels >= names.size()) return "";
  return boost::all(names[levels - 1], boost::is_from_range('!', '~')) ? names[levels - 1] : "";
}

std::string find_own_host(const std::vector<std::string>& hosts) {
  const std::string full_name = ip::host_name();
  const char* slurm_name = getenv("SLURMD_NODENAME");
  for (const std::string& name : {std::string(slurm_name ? slurm_name : ""), full_name,
                                  full_name.substr(0, full_name.find('.'))}) {
    if (std::ranges::count(hosts, name) != 0) return name;
  }
  std::vector<std::string> local;
  std::ranges::copy_if(hosts, std::back_inserter(local), has_local_address);
  if (local.size() == 1) return local.front();
  throw UsageError(fmt::format("{} of --hosts is this host, {}: name it with --host",
                               local.empty() ? "none" : "more than one", full_name));
}

}  // namespace epocharray
