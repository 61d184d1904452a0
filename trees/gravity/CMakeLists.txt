# Work in memory: it needs no job.
ea_numeric_library(gravity_kernels FAST
  SOURCES cell_cache.cc direct.cc ewald.cc far_images.cc images.cc kinds.cc
          multipole.cc point_walk.cc reference.cc solver.cc target_cells.cc
          mesh/choice.cc mesh/mesh.cc mesh/mesh_solver.cc mesh/shape.cc
          mesh/split.cc mesh/stages.cc
  KERNELS simd/direct_kernel.cc simd/kernels.cc simd/mesh_kernels.cc
          simd/multipole_kernel.cc simd/point_walk.cc
  DEPENDS ea_fft_lines ea_tree_memory absl::cleanup Boost::headers fmt::fmt)

ea_numeric_library(gravity
  SOURCES clumps.cc flyby.cc forecast.cc leapfrog.cc memory_steps.cc pace.cc rungs.cc simulation.cc split_steps.cc
          step_phases.cc tree_forces.cc mesh/job_mesh.cc resident_steps.cc
  KERNELS simd/surroundings.cc KERNEL_OPTIONS ${fast_arithmetic} ${unrolled}
  DEPENDS ea_gravity_kernels ea_tree_motion ea_tree_resident absl::cleanup fmt::fmt)
