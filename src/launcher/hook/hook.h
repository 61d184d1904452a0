// The library that the launcher preloads into a program. It remembers code that would otherwise
// leave no trace for launcher/link/loaded_code.h. It needs only the C library, and is thread-safe.
#pragma once

extern "C" {

using EaOnFile = void (*)(const char* whole_path, void* context);

/// Gives each library that was loaded at some `dlclose` since the last call.
void ea_hook_take_libraries(EaOnFile on_file, void* context);

/// Gives each file that Python has run, and ends that watch. Returns false if the interpreter was
/// not watched from its start.
bool ea_hook_take_python_files(EaOnFile on_file, void* context);
}
