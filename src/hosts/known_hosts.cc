#include "hosts/known_hosts.h"

namespace epocharray {
namespace {

constexpr std::string_view kPrefix = "epocharray/hosts/";
constexpr Duration kNamesHoldFor = std::chrono::seconds(2);

}  // namespace

Task<> KnownHosts::write_own_name() {
  if (has_written_) co_return;
  const Json request = etcd::put(std::string(kPrefix) + hosts_.self, hosts_.self);
  co_await etcd_.call("kv/put", request);
  has_written_ = true;
}

Task<> KnownHosts::read_names() {
  if (read_at_ && loop_.now() < *read_at_ + kNamesHoldFor) co_return;
  const Json reply = co_await etcd_.call("kv/range", etcd::get_all_under(kPrefix));
  read_at_ = loop_.now();
  for (const Json& entry : reply.at("kvs")) unlisted_.insert(etcd::bytes_at(entry, "value"));
  for (const std::string& listed : hosts_.hosts) unlisted_.erase(listed);
}

std::vector<std::string> KnownHosts::all() const {
  std::vector<std::string> all = hosts_.hosts;
  all.insert(all.end(), unlisted_.begin(), unlisted_.end());
  return all;
}

}  // namespace epocharray
