foreach(model commit ending lease opening reopen)
  add_test(NAME ${model}_model
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml)
  set_tests_properties(${model}_model PROPERTIES LABELS "computes;release_only")
endforeach()

add_test(NAME heads_model COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/heads.py)
set_tests_properties(heads_model PROPERTIES LABELS "computes;release_only")
