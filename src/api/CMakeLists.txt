ea_library(api
  SOURCES accumulators.cc array.cc array_handles.cc array_state.cc attempts.cc c_api.cc
          c_checkouts.cc catalogue.cc checkouts.cc checkpoint_link.cc
          client.cc contribution.cc copies.cc for_each.cc job.cc
          derived.cc recipes.cc
          item_clocks.cc kept_reads.cc long_loop.cc process_end.cc reductions.cc rules.cc runtime.cc
          save_gate.cc scratch.cc outputs.cc parameters.cc stopped_run.cc unsaved_phases.cc
  DEPENDS ea_launcher_link ea_ledger ea_recorder ${CMAKE_DL_LIBS})

# What programs link: the public headers, and all that stands behind them.
add_library(epocharray INTERFACE)
target_link_libraries(epocharray INTERFACE ea_api)
