// Checks what the names of a directory's files say about each other. Each function throws kInvalidArgument.
#pragma once

#include <filesystem>
#include <span>

namespace coreset {

// Refuses the files of one directory if some are left over from another write, such as train-00002-of-00003 beside
// train-00001-of-00002, or are derived from the others, such as the cache files of Hugging Face.
void check_parts_are_of_one_write(std::span<const std::filesystem::path> files);

// Refuses `files` if their names count shards and one is missing. The shards may be spread over directories.
void check_has_every_shard(std::span<const std::filesystem::path> files);

}  // namespace coreset
