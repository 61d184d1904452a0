#include "sim/sim_folder.h"

#include <future>

namespace epocharray::sim {
namespace {

struct Connection {
  template <class Action, class Result = std::invoke_result_t<Action>>
  Task<Result> call(Action action, Duration delay = {}) const {
    if (world == nullptr) co_return action();
    const auto work = std::make_shared<std::packaged_task<Result()>>(std::move(action));
    std::future<Result> result = work->get_future();
    Future<bool> reply(*loop);
    const bool fails = world->random().percent(server->error_percent);
    const bool takes_effect = !fails || world->random().percent(30);
    world->schedule(delay + world->random().latency(server->latency),
                    [work, takes_effect, loop = loop, done = reply.callback()] {
                      if (takes_effect) (*work)();
                      loop->post({}, [done] { done(true); });
                    });
    co_await reply.get();
    if (fails) throw std::system_error(std::make_error_code(std::errc::no_space_on_device));
    co_return result.get();
  }

  SimFolder* server;
  World* world = nullptr;
  SimLoop* loop = nullptr;
};

class OpenFile final : public SharedFile {
 public:
  OpenFile(Connection connection, std::shared_ptr<SimFolder::File> file, const std::string& name)
      : connection_(connection), file_(std::move(file)), is_data_(name.starts_with("data-")) {}

  uint64_t bytes() const override { return file_->bytes.size(); }
  Task<size_t> read(uint64_t offset, Buffer into) override {
    return connection_.call(
        [file = file_, offset, into] {
          return file->bytes.copy(reinterpret_cast<char*>(into.data()), into.size(),
                                  std::min(offset, file->bytes.size()));
        },
        connection_.server->read_delay + delay());
  }
  Task<> write(uint64_t offset, Buffer bytes) override {
    return connection_.call([file = file_, offset, bytes] {
      file->bytes.resize(std::max(file->bytes.size(), offset + bytes.size()));
      file->bytes.replace(offset, bytes.size(), bytes.view());
    });
  }
  Task<> sync() override {
    return connection_.call(
        [file = file_, bytes = file_->bytes] {
          file->durable = std::make_shared<SimFolder::File>(SimFolder::File{bytes});
        },
        delay());
  }

 private:
  Duration delay() const { return is_data_ ? connection_.server->delay_of_data : Duration(); }

  Connection connection_;
  std::shared_ptr<SimFolder::File> file_;
  bool is_data_;
};

class View final : public SharedFolder {
 public:
  explicit View(Connection connection) : connection_(connection) {}

  std::string path() const override { return "shared"; }
  Task<std::vector<std::string>> list() override {
    return connection_.call([server = connection_.server] {
      std::vector<std::string> names;
      names.reserve(server->files.size());
      for (const auto& [name, file] : server->files) names.push_back(name);
      return names;
    });
  }
  Task<std::unique_ptr<SharedFile>> open(std::string name, Caching /*caching*/) override {
    return connection_.call([to = connection_, name]() -> std::unique_ptr<SharedFile> {
      if (!to.server->files.contains(name)) return nullptr;
      return std::make_unique<OpenFile>(to, to.server->files.at(name), name);
    });
  }
  Task<std::unique_ptr<SharedFile>> create(std::string name) override {
    return connection_.call([to = connection_, name]() -> std::unique_ptr<SharedFile> {
      EA_CHECK(!to.server->files.contains(name));
      return std::make_unique<OpenFile>(
          to, to.server->files[name] = std::make_shared<SimFolder::File>(), name);
    });
  }
  Task<bool> rename_if_free(std::string from, std::string to) override {
    return connection_.call([server = connection_.server, from, to] {
      if (server->files.contains(to) || !server->files.contains(from)) return false;
      server->files[to] = server->files.extract(from).mapped();
      server->on_change();
      return true;
    });
  }
  Task<> remove(std::vector<std::string> names) override {
    return connection_.call([server = connection_.server, names] {
      for (const std::string& name : names) {
        if (server->files.erase(name) != 0) server->on_change();
      }
    });
  }

 private:
  Connection connection_;
};

}  // namespace

std::unique_ptr<SharedFolder> SimFolder::attach(World& world, SimLoop& loop) {
  return std::make_unique<View>(Connection{this, &world, &loop});
}

std::unique_ptr<SharedFolder> SimFolder::look() { return std::make_unique<View>(Connection{this}); }

SimFolder SimFolder::durable_part() const {
  SimFolder left;
  for (const auto& [name, file] : files) {
    if (file->durable)
      left.files[name] = file->durable->bytes == file->bytes ? file : file->durable;
  }
  return left;
}

}  // namespace epocharray::sim
