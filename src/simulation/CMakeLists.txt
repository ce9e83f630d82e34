# One thread gives ThreadSanitizer nothing to check, and it cannot follow fibers.
if(CORESET_SANITIZERS MATCHES thread)
  return()
endif()

find_package(Boost CONFIG REQUIRED COMPONENTS context)
find_package(CLI11 CONFIG REQUIRED)
add_coreset_library(simulation
  LIBRARIES coreset_coordinator coreset_relay coreset_site coreset_memory_file_system Boost::context)
# scheduler.cc replaces these blocking calls: std::mutex::lock, std::condition_variable::wait and std::future::wait.
# It also observes notifications.
target_link_options(coreset_simulation INTERFACE
  LINKER:--wrap=pthread_mutex_lock
  LINKER:--wrap=_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE
  LINKER:--wrap=_ZNSt18condition_variable10notify_allEv
  LINKER:--wrap=_ZNSt18condition_variable10notify_oneEv
  LINKER:--wrap=_ZNSt28__atomic_futex_unsigned_base19_M_futex_wait_untilEPjjbNSt6chrono8durationIlSt5ratioILl1ELl1EEEENS2_IlS3_ILl1ELl1000000000EEEE)

foreach(program simulate count-survived-faults)
  string(REPLACE - _ source_name ${program})
  add_executable(${program} program/${source_name}.cc)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(${program} PRIVATE coreset_simulation CLI11::CLI11)
endforeach()

# Uses real threads, and so not the scheduler.
add_executable(measure-catalog program/measure_catalog.cc)
set_target_properties(measure-catalog PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(measure-catalog PRIVATE coreset_job_store coreset_relay CLI11::CLI11)

# Each test uses one thread, so they run in several processes.
set_tests_properties(simulation_test PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=0")
foreach(shard_index RANGE 1 7)
  add_test(NAME simulation_test_${shard_index} COMMAND simulation_test)
  set_tests_properties(simulation_test_${shard_index}
    PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${shard_index}")
endforeach()

add_subdirectory(log)
