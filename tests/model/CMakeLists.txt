foreach(model commit ending lease opening reopen)
  add_test(NAME ${model}_model
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml)
  set_tests_properties(${model}_model PROPERTIES LABELS "computes;release_only")
endforeach()
