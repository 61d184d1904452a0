# README.md tells what each folder is for. They are listed here from the bottom up.

foreach(folder memory stored sort motion knn pairs fof resident files fft mesh gravity haloes tasks)
  add_subdirectory(${folder})
endforeach()

# What a user includes, and then what those headers need.
ea_install_headers(
  generate.h kick_law.h load.h memory_tree.h motion.h node.h pair_counts.h point.h point_results.h
  point_set.h point_values.h remainders.h space.h sweep.h tiles.h traversal.h tree.h
  files/body_output.h files/input.h files/output.h
  files/saved_tree.h fof/fof.h gravity/direct.h gravity/ewald.h gravity/simulation.h
  gravity/solver.h gravity/tree_forces.h knn/knn.h knn/search.h pairs/counts.h pairs/matches.h
  sort/plan_layout.h stored/description.h tasks/input_trees.h tasks/inputs.h tasks/searches.h
  tasks/tasks.h tasks/density.h tasks/haloes.h
  fft/array_fft.h mesh/scheme.h mesh/spectrum_bins.h tasks/initial_conditions.h tasks/meshes.h

  dataflow.h files/column_choice.h files/point_decoder.h files/row_shuffle.h
  files/saved_tree_parts.h gravity/indices.h gravity/kernels.h gravity/kinds.h gravity/leapfrog.h
  gravity/multipole.h gravity/settings.h memory/leaf_cache.h memory/planes.h memory/sources.h
  simd/instruction_set.h stored/buckets.h stored/node_array.h stored/point_columns.h
  gravity/save_clock.h tasks/given_cosmology.h)

# These four were once at the top of trees/, and programs may still include them from there.
foreach(header components.h sample.h shuffle.h sorted_records.h)
  file(CONFIGURE OUTPUT forwarding/${header}
       CONTENT "#include \"dataflow/shuffle/${header}\"\n#include \"trees/dataflow.h\"\n")
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/forwarding/${header}
          DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/epocharray/trees)
endforeach()
