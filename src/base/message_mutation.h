// For tests and fuzzers: damage that leaves a message parsable.
#pragma once

#include <google/protobuf/message.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/random.h"

namespace coreset {

inline void mutate_bytes(std::string& bytes, RandomStream& random) {
  if (bytes.empty() || random.draw_index(4) == 0) return bytes.resize(random.draw_index(bytes.size() + 16));
  // Sizes and counts tend to come first.
  const std::size_t size = random.draw_index(2) == 0 ? std::min<std::size_t>(bytes.size(), 12) : bytes.size();
  bytes[random.draw_index(size)] = static_cast<char>(random.draw_bits());
}

// Removes one field or element, or gives it an extreme value. Keeps the epoch, since a higher one deposes the leader.
inline void mutate_field(google::protobuf::Message& message, RandomStream& random) {
  using google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  std::erase_if(fields, [](const FieldDescriptor* field) { return field->name() == "epoch"; });
  if (fields.empty()) return;
  // The last field is the operation or the outcome.
  const FieldDescriptor* field = random.draw_index(2) == 0 ? fields.back() : fields[random.draw_index(fields.size())];
  const int index = field->is_repeated() ? random.draw_index(reflection.FieldSize(message, field)) : 0;
  const std::uint64_t number = UINT64_MAX >> random.draw_index(64);
  if (random.draw_index(8) == 0) return reflection.ClearField(&message, field);
  if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
    return mutate_field(field->is_repeated() ? *reflection.MutableRepeatedMessage(&message, field, index)
                                             : *reflection.MutableMessage(&message, field),
                        random);
  }
  if (field->is_repeated() && field->cpp_type() == FieldDescriptor::CPPTYPE_UINT32) {
    reflection.SetRepeatedUInt32(&message, field, index, number);
  } else if (field->is_repeated()) {
    reflection.RemoveLast(&message, field);
  } else if (field->type() == FieldDescriptor::TYPE_BYTES) {
    std::string bytes = reflection.GetString(message, field);
    mutate_bytes(bytes, random);
    reflection.SetString(&message, field, bytes);
  } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT32) {
    reflection.SetUInt32(&message, field, number);
  } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT64) {
    reflection.SetUInt64(&message, field, number);
  } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_DOUBLE) {
    reflection.SetDouble(&message, field, std::bit_cast<double>(random.draw_bits()));
  } else {
    reflection.ClearField(&message, field);
  }
}

// Every two bytes of `edits` seed one mutation.
template <typename Message>
Message mutate_fields(Message message, std::span<const std::uint8_t> edits) {
  for (; edits.size() >= 2; edits = edits.subspan(2)) {
    RandomStream random{edits[0] + std::uint64_t{256} * edits[1]};
    mutate_field(message, random);
  }
  return message;
}

}  // namespace coreset
