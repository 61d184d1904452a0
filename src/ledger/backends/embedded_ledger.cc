#include "ledger/backends/embedded_ledger.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/thread_pool.hpp>

#include "ledger/backends/calls.h"
#include "ledger/backends/ledger_folder.h"

namespace epocharray {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

constexpr Duration kTimeout = 5s;
/// There are several, so that a read, which a lease may be waiting for, can pass a slow swap.
constexpr int kThreads = 2;
/// Reached only if the disk hangs.
constexpr int kMaxQueued = 256;

class EmbeddedLedger final : public Ledger {
 public:
  EmbeddedLedger(RealLoop& loop, const std::filesystem::path& folder)
      : loop_(loop), folder_(folder) {}

  void read(Version known, std::function<void(Reading)> done) override {
    calls_.start(run(threads_.get_executor(), [this, known] { return folder_.read(known); }),
                 std::move(done));
  }

  void swap(Version expected, std::string record, std::function<void(Swap)> done) override {
    auto work = [this, expected, record = std::move(record), nonce = loop_.random()] {
      Swap swap = folder_.swap(expected, record, nonce);
      if (swap.won) asio::post(threads_, [this] { tidy(); });
      return swap;
    };
    calls_.start(run(threads_.get_executor(), std::move(work)), std::move(done));
  }

  void post(std::string name, std::string value, std::function<void(std::string)> done) override {
    auto work = [this, name = std::move(name), value = std::move(value)] {
      folder_.post(name, value);
      return Notices();
    };
    calls_.start<Notices>(run(in_order_, std::move(work)),
                          [done = std::move(done)](const Notices& result) { done(result.error); });
  }

  void notices(std::function<void(Notices)> done) override {
    calls_.start(run(in_order_, [this] { return Notices{.values = folder_.notices()}; }),
                 std::move(done));
  }

  void fault_tolerance(int /*machines*/, std::function<void(Tolerance)> done) override {
    calls_.start(outside_every_machine(), std::move(done));
  }

 private:
  static Task<Tolerance> outside_every_machine() { co_return Tolerance::enough; }

  /// Runs `work` on a thread. Its exception, or a timeout, becomes the result's error.
  template <class Executor, class Work, class Result = std::invoke_result_t<Work>>
  Task<Result> run(Executor executor, Work work) {
    Future<Result> result(loop_);
    if (queued_ < kMaxQueued) {
      ++queued_;
      asio::post(executor, [this, work = std::move(work), deliver = result.callback()]() mutable {
        Result value = catching<Result>(work);
        --queued_;
        hand_to_loop(loop_, std::move(deliver), std::move(value));
      });
    }
    const auto timeout = loop_.after(kTimeout, [deliver = result.callback()] {
      deliver(Result{.error = "the ledger's disk does not answer"});
    });
    co_return co_await result.get();
  }

  template <class Result, class Work>
  Result catching(Work& work) const {
    try {
      return work();
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::no_space_on_device) folder_.release_reserve();
      return {.error = error.what()};
    } catch (const std::exception& error) {
      return {.error = error.what()};
    }
  }

  void tidy() {
    try {
      folder_.tidy();
      folder_.keep_reserve();
    } catch (const std::system_error&) {
      // These files are removed after the next swap.
    }
  }

  RealLoop& loop_;
  LedgerFolder folder_;
  std::atomic<int> queued_ = 0;
  asio::thread_pool threads_{kThreads};
  asio::strand<asio::thread_pool::executor_type> in_order_{threads_.get_executor()};
  Calls calls_{loop_};
};

}  // namespace

std::unique_ptr<Ledger> open_embedded_ledger(RealLoop& loop, const std::filesystem::path& folder) {
  return std::make_unique<EmbeddedLedger>(loop, folder);
}

}  // namespace epocharray
