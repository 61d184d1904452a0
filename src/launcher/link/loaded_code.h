// The code that this process has loaded: its program, its libraries and its Python modules. The
// system's and epocharray's own are left out. All of this is thread-safe.
#pragma once

#include <string>
#include <vector>

namespace epocharray {

struct Code {
  /// What the program has asked for: a module's or a library's name, or else the path.
  std::string name;
  std::string file;
  std::string digest;  ///< Of its bytes.
};

/// The name of a piece of code that every process has. It stands for the check of unloaded code,
/// so that --may-differ can turn that off.
inline constexpr char kHook[] = "unloaded-code";
/// The name of one that a process has only if it lacks launcher/hook/hook.h, and may have used code
/// that it has not seen.
inline constexpr char kUnseenCode[] = "unseen code";

/// For Python: the files that it has run so far. Call it once.
std::vector<std::string> take_python_files();

/// For Python. `name` is empty for a file that is run by its path. Give an extension module before
/// it is loaded.
void note_module(const std::string& file, const std::string& name);

/// Finds the libraries that are new since the last call, and tells the launcher of them. It takes
/// some nanoseconds if there are none.
void note_libraries();

/// What has been noted since the last call. A name comes again if its file has changed, and is
/// loaded anew.
std::vector<Code> take_new_code();

/// Whether a word of --may-differ names the code, or its file, or is a wildcard for either.
bool is_named_by(const std::string& word, const Code& code);

}  // namespace epocharray
