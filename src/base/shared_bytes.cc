#include "base/shared_bytes.h"

#include <boost/flyweight.hpp>

namespace coreset {

SharedBytes intern_bytes(std::string bytes) {
  const auto owner = std::make_shared<const boost::flyweight<std::string>>(std::move(bytes));
  return {owner, &owner->get()};
}

}  // namespace coreset
