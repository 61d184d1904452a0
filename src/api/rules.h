// What a program may do inside a phase, between phases, and before the first one.
#pragma once

#include <atomic>
#include <functional>
#include <string_view>

namespace epocharray::detail {

inline constexpr char kContributedOutsidePhase[] =
    "a reduction or attribute was given outside a phase";

/// A replacement worker runs the program from its first line, and skips the saved phases. That
/// gives the same result only if the program keeps to some rules, which this class enforces: each
/// `check` and `begin` throws UsageError for a breach.
///
/// Any thread may call the const methods, `begin_access`, `note_try_to_change`,
/// `note_change` and `note_write`. The rest are for collective calls.
class Rules {
 public:
  /// How a program deals with failures. Its first call of `phase`, `sync` or `recover` decides
  /// that. With `own_loop`, the program calls `sync` and `recover` itself.
  enum class Style { undecided, phases, own_loop };

  /// See Job::make_interactive. The style then stays undecided.
  void make_interactive() { is_interactive_ = true; }
  /// Notes that the program makes `call`, which belongs to `style`. Returns true if this call is
  /// the one that decides the program's style.
  bool choose(Style style, std::string_view call);
  void enter_phase();
  void exit_phase();
  void note_leaving() { has_left_ = true; }

  /// Call it before any use of an array's contents, except a cache hit.
  void begin_access();
  void check_contribution() const;
  /// Runs `action`, and returns whether any thread wrote meanwhile, contributed, or changed the
  /// catalogue. Each of those calls `note_try_to_change`. No read is a cache hit meanwhile.
  bool changes_anything(const std::function<void()>& action);
  void note_try_to_change() {
    if (is_watching_) has_seen_change_ = true;
  }
  /// Whether a read may be a cache hit, and so go past `begin_access`.
  bool allows_hits() const { return !is_between_phases_ && !is_watching_; }
  /// The running epoch holds a write or a contribution, until `forget_changes`.
  void note_change() { has_changes_ = true; }
  /// A write has succeeded.
  void note_write() {
    if (!has_writes_) has_writes_ = true;
  }
  void forget_changes() { has_changes_ = has_writes_ = false; }
  bool has_changes() const { return has_changes_; }
  bool has_writes() const { return has_writes_; }

  Style style() const { return style_; }
  bool is_interactive() const { return is_interactive_; }
  bool is_in_phase() const { return is_in_phase_; }
  /// After the first phase, and not inside one.
  bool is_between_phases() const { return is_between_phases_; }
  /// Whether an edit of the catalogue is now part of the program's Setup.
  bool is_in_setup() const {
    return style_ == Style::undecided && !is_interactive_ && !has_changes_;
  }
  /// Whether the program used an array's contents before it had chosen a style.
  bool has_accessed_early() const { return has_accessed_early_; }
  /// Whether a rollback now would undo nothing that the program has done. The program then does not
  /// expect an abort, so the library must hide it.
  bool has_nothing_to_lose() const;
  bool has_left() const { return has_left_; }

 private:
  std::atomic<Style> style_ = Style::undecided;
  bool is_interactive_ = false;
  std::atomic<bool> is_in_phase_ = false;
  std::atomic<bool> has_left_ = false;
  std::atomic<bool> has_changes_ = false;
  std::atomic<bool> has_writes_ = false;
  std::atomic<bool> is_between_phases_ = false;
  std::atomic<bool> is_watching_ = false;
  std::atomic<bool> has_seen_change_ = false;
  std::atomic<bool> has_accessed_early_ = false;
};

}  // namespace epocharray::detail
