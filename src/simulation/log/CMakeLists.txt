# Only the scheduler of the cluster's simulation, so that these tests build without the services.
find_package(Boost CONFIG REQUIRED COMPONENTS context)
add_coreset_library(log_simulation SOURCES *.cc ../scheduler.cc ../process.cc
                    LIBRARIES coreset_catalog Boost::context)
target_link_options(coreset_log_simulation INTERFACE $<TARGET_PROPERTY:coreset_simulation,INTERFACE_LINK_OPTIONS>)
