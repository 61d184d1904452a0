// What a program may do at the place where it is.
#pragma once

#include <atomic>
#include <string_view>

namespace epocharray::detail {

/// A replacement worker runs the program from its first line, and skips the saved phases. That
/// gives the same result only if the program keeps to some rules, which this class enforces: each
/// `check` and `begin` throws UsageError for a breach.
///
/// Any thread may call `is_between_phases`, `begin_access` and `check_contribution`. The rest are
/// for collective calls.
class Rules {
 public:
  /// A program shows how it deals with failures by its first call of `phase`, `sync` or `recover`.
  enum class Style { undecided, phases, own_loop };

  /// See Job::make_interactive. The style then stays undecided.
  void make_interactive() { is_interactive_ = true; }
  /// For a `call` that belongs to this style. Returns whether that has decided it.
  bool choose(Style style, std::string_view call);
  void enter_phase();
  void exit_phase();
  /// Any thread may note that an exception has left items of a for_each unrun. The phase must then
  /// not commit, even if its body catches the exception.
  void note_skipped_items() { has_skipped_items_ = true; }
  void check_no_items_skipped() const;
  void note_leaving() { has_left_ = true; }

  /// Before any use of an array's contents, but for a hit.
  void begin_access();
  void check_contribution() const;

  Style style() const { return style_; }
  bool is_interactive() const { return is_interactive_; }
  bool is_in_phase() const { return is_in_phase_; }
  /// After the first phase, and not inside one.
  bool is_between_phases() const { return is_between_phases_; }
  /// Whether the program used an array's contents before it had chosen a style.
  bool has_accessed_early() const { return has_accessed_early_; }
  /// Whether a rollback now would take nothing from the program, which then does not expect one.
  bool has_nothing_to_lose() const;
  bool has_left() const { return has_left_; }

 private:
  Style style_ = Style::undecided;
  bool is_interactive_ = false;
  bool is_in_phase_ = false;
  bool has_left_ = false;
  std::atomic<bool> is_between_phases_ = false;
  std::atomic<bool> has_accessed_early_ = false;
  std::atomic<bool> has_skipped_items_ = false;
};

}  // namespace epocharray::detail
